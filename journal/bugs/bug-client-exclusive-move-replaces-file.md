# An exclusive move to another project overwrote a file

- **Found by** a model tester of clients.
- **Symptom:** Two concurrent moves to one name both answered 200, and one clip was listed nowhere.
- **Cause:** The destination was checked without a lock, and the copy replaced whatever was listed at its commit.
- **Fix:** The copy repeats the check under its lock, and supersedes only what the first check saw. Transfers of one source are serialized. The rule that a bundle is never replaced is checked under the lock too.
- **On the way:** Locking the source against all commands was rejected: opposite moves would deadlock. A change to the source survives and is reported.
- **Test:** `TestTransferChecksItsDestinationWhenItCommits`.
