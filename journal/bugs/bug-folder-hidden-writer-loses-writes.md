# Bug: folder-hidden-writer-loses-writes

**Found by.** A model that wrote the limits of folders.

**Symptom.** Writes of another user's or machine's program are lost after an incoming version has replaced its open file.

**Cause.** The system does not show that writer.

**Fix.** Partial; the bug is open. On a local Linux disk, another user's replaced file stays open for 10 minutes, and each change is copied to `recovered-*`. On a network drive, and for another user's file on macOS, an open file would prevent the removal of its directory or an ejection. There it moves to a reserved name in the folder's topmost directory on that volume. A scan renames it to `recovered-*` if it has changed, and otherwise removes it after 10 minutes. On NFS, where one rename replaces the file, a hard link is made first.

**Alternatives and limits.** A later write is lost. A file that another machine has open and one that nobody has open look equal until that write, which can follow after any time, so only keeping every replaced file forever would catch it. Members of bundles are not retained; that was not attempted.

**Tests.** `TestLateWriteToAnotherUsersFileIsRecovered` and `TestLateWriteOfAnotherMachineIsRecovered`, on a local disk that is flagged as a network drive. No real one was tried. `TestWriteAfterTheRetentionOfARemovedFileIsRecovered` is expected to fail.

**Cost.** Such files, purged ones included, keep their space until the first scan after 10 minutes. On a local Linux disk, up to 64 also keep it busy.
