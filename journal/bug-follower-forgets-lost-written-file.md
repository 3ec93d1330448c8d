# A follower neither reports nor fetches a lost file that it wrote

- **Found by** a model that read the code.
- **Symptom:** After the loss of both the index and the file's root blob, `verify` names no file.
- **Cause:** Nothing distinguishes that state from a wipe or a drop, after which a follower must not fetch all that it wrote.
- **Fix:** None; the bug is open.
- **Attempt:** None.
- **Test:** `TestFollowerReportsAWrittenFileAfterLosingItsRootAndIndex`, an expected failure.
