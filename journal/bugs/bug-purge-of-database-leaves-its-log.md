# A purge of a database kept its stored log without saying so

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** After the purge of an offloaded `log.db`, its rows were readable in `log.db-wal`, which nothing named.
- **Cause:** A purge selects by path, and the log is a file of its own.
- **Fix:** The purge also selects each log or journal at that name that is paired with one of the versions, if this device has both headers. Any other may be an unrelated file,
  so `purge --list` names it as not covered. A purge of only the log is allowed, because erasing its commits is what was asked.
- **Tests:** `TestPurgeOfADatabaseCoversItsStoredLog`, `TestPurgeOfADatabaseNamesItsStoredLog`.
