# A SQLite rollback was held as a restore

- Found by: a model tester of merges.
- Symptom: The folder was blocked, with all offline changes.
- Cause: The removal of the journal changed the stat signature without a new mtime.
- Fix: A database is held only after its image has been read and differs.
- Test: `TestRollbackOfATransactionIsNoRestoredBackup`.
