# Parallel deletes of both sides of a conflict removed neither

- **Found by** a model tester of recorded requests.
- **Symptom:** Both answered 200, and both files stayed.
- **Cause:** The two names had separate locks but one register, so each command repeated the other side.
- **Fix:** The lock table maps every conflict name to its real name.
- **Test:** `TestLockOfAConflictCopyOverlapsItsRealName`.
