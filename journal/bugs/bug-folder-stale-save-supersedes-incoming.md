# Bug: folder-stale-save-supersedes-incoming

**Found by.** A model that wrote the limits of folders.

**Symptom.** A program that loaded a file before an incoming version arrived supersedes that version when it saves. There is no conflict copy; only `history` has the version.

**Cause.** The base of a save is the version on the disk. The disk does not show which version the program loaded.

**Fix.** None is possible on the disk's evidence. The folder replaces v1 by v2. In one history, an editor that had loaded v1 writes it back. In the other, the user
sees v2 elsewhere, rejects it, and runs `cp` or `git checkout` of v1. Both truncate the file and write the same bytes without reading v2, so neither an atime nor an
open event separates them. The second must replace v2, as docs/folders.md promises. Basing the save on v1 would merge v2 back in and silently undo the revert,
and a conflict copy would follow each deliberate overwrite. The notice for documents remains.

**Tests.** `TestSaveOfAStaleBufferKeepsTheIncomingVersion`, which is expected to fail.

**Checked** by a second model. The proof holds: both histories make the same system calls, and the promises require different results.
