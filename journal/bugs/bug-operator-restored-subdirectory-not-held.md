# A directory from a backup deleted the newer files everywhere

- Found by: a model tester of the operator's tools. It is the same bug as
  [folder-rollback-of-replaced-directory](bug-folder-rollback-of-replaced-directory.md).
- Symptom: After `mv` and `cp -a`, the absent files were published as deletes.
- Cause: The mtime of a directory was examined only if it had its recorded inode.
- Fix: Each directory is examined when it is first listed. The sign counts if the entry has not turned up elsewhere by the end of the scan.
- Test: `TestEachKindOfRestoreInPlaceIsHeld`.
- Costs and attempts: On FAT and exFAT this sign stays off: they have no ctime, and not every system updates the mtime of a directory, so ordinary
  deletes would be held.
