# An uploaded database gets the outdated log of a renamed one (open)

- **Found by:** a model tester of stored logs.
- **Symptom:** An upload replaces `takes.db` and leaves its stored log listed. The database is renamed, and the same device uploads another `takes.db`, without a log, whose mtime
  is not later than that of the log. Reads apply the log to it, and a purge of either database takes the log. The stored bytes of both databases are intact.
- **Cause:** `GetPairing` lists the occupants of the path without the index of moves, so it misses the versions of the renamed database.
- **Fix:** None was tried, for lack of time. That index costs a read of all locations of the project.
- **Test:** `TestUploadedDatabaseDoesNotGetTheLogOfARenamedOne` is expected to fail.
