# A restored database lacked the commits of its stored log

- **Found by** a model tester of clients.
- **Symptom:** After a delete in a folder and `restore`, an offloaded database had no rows.
- **Cause:** Another command deletes the log, and `restore` brought back only the named file.
- **Fix:** The same claim restores the log or journal that was listed when the version was replaced, if it pairs with that version. A pruned log stays absent.
- **Test:** `TestRestoreOfADatabaseBringsBackOnlyItsOwnLog`.
