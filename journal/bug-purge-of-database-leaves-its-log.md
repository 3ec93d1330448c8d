# A purge of a database kept its stored log without saying so

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** After the purge of an offloaded `log.db`, its rows were readable in `log.db-wal`, which nothing named.
- **Cause:** A purge selects by path, and the log is a file of its own.
- **Fix:** `purge --list` names the log and the journal as not covered. They are not selected, because a device that lacks their bytes knows only their names.
- **Test:** `TestPurgeOfADatabaseNamesItsStoredLog`.
