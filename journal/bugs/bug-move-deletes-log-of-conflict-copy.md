# A move onto a database deleted the log of its conflict copy

- **Found by:** a model tester of the fix of [outdated logs](bug-outdated-stored-log-applied.md). It is a regression of that fix.
- **Symptom:** After `mv backup.db log.db`, the untouched conflict copy of `log.db` read 0 of 5 rows. And a backup with the bytes of the main file kept the log, so that the move changed nothing.
- **Cause:** `ListReplacedSidecars` returned every sidecar file at the name, but none if the two roots were equal.
- **Fix:** It omits a file that is paired only with a conflict copy, and compares paths instead of roots.
- **Tests:** `TestMoveOntoADatabaseKeepsTheLogOfItsConflictCopy`, `TestMoveOfABackupWithEqualBytesDeletesTheLog`.
- **Same mistake:** [`put` and `rm`](bug-put-deletes-log-of-conflict-copy.md).
