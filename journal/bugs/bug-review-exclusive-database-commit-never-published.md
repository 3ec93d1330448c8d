# A commit that shrank a locked database was not published

- **Found by:** a model tester of the fixes to folders.
- **Symptom:** With `locking_mode=EXCLUSIVE` and `auto_vacuum=FULL`, a delete stayed unpublished while the connection was idle.
- **Cause:** An earlier fix refused a journal that is older than its database, but SQLite truncates the database last.
- **Fix:** An older journal counts while a program has it open for writing, in folders and in `put`.
- **Test:** `TestShrinkingCommitOfAnExclusiveConnectionIsPublished`, `TestShrinkingCommitOfAnExclusiveConnectionIsRead`.
- **Limit:** Windows still waits for the next commit. An idle connection can keep a journal open there, beside a writer that uses none.
