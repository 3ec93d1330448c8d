# Bug: folder-hidden-writer-loses-writes

**Found by.** A model that wrote the limits of folders.

**Symptom.** Writes of another user's or machine's program are lost after an incoming version has replaced its open file.

**Cause.** The system does not show that writer.

**Fix.** Partial; the bug is open. On Linux, another user's replaced file on a local disk stays open for 10 minutes, and each change is copied to `recovered-*`.

**Alternatives and limits.** The same was rejected, without a trial, for network drives, where an open file keeps a name that prevents the removal of its directory, and for macOS, where it prevents an ejection. The second test is expected to fail.

**Tests.** `TestLateWriteToAnotherUsersFileIsRecovered`, `TestLateWriteOfAnotherMachineIsRecovered`.

**Cost.** Up to 64 such files keep their space, and their disk busy, for that time.
