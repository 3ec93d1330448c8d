# A chmod of the peer directory undid changes in folders

- **Found by:** a model tester of the fixes to folders.
- **Symptom:** After `chmod -R`, `chown -R` or `cp -al`, unpublished deletes were undone and edits became conflicts.
- **Cause:** The new ctime of the witness changed the copy id, so each folder began a recovery.
- **Fix:** The copy id stays if the witness has its inode and was born at its recorded ctime. The catch-up still runs. Format 1 compares birth times with mtimes.
- **Test:** `TestChmodOfThePeerDirectoryKeepsUnpublishedChanges`, `TestChmodOfAFormat1DirectoryKeepsItsCopyID`.
- **Cost:** A backup of a running peer that is written into the existing inodes, with no stop or start in between, looks like a chmod. Only the checks for replays and
  rollbacks cover its folders; in one such run with `cp -a`, nothing was reverted. Disks without birth times still recover after a chmod.
- **Rejected:** Recovering only after a later claim of the folder arrives would miss a partial backup of an idle device.
