# The log of a directory omitted the moves out of it

- **Found by** an earlier model developer, who documented it as a limit.
- **Symptom:** A file left a directory without a line in its log.
- **Cause:** No index led from a directory to its former children.
- **Fix:** The fold writes a row for each superseded location, whenever that arrives. The file's other changes stay in the log of its new directory.
- **Test:** `TestLogOfADirectoryHasTheMovesOutOfIt`.
- **Cost:** One index row for each move.
- **Replaced check:** The testers' comparison of views expected a directory's log to be the changes whose `path` is at or below it. Its replacement also requires those whose `from` is below it.
