# Bug: folder-deleted-directory-returns

**Found by.** A model tester of folders.

**Symptom.** A directory with a stored `.DS_Store` came back after each delete.

**Cause.** Any listed child cancelled the delete, silently.

**Fix.** Stored system files are deleted with it. Any other ignored entry keeps it, with a notice that lasts until the next start.

**Tests.** `TestDeleteOfADirectoryCoversItsStoredSystemFilesAndReportsOthers`.
