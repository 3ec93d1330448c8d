# A follower neither reports nor fetches a lost file that it wrote

- **Found by** a model that read the code.
- **Symptom:** After the loss of both the index and the file's root blob, `verify` names no file.
- **Cause:** Nothing distinguishes that state from a wipe or a drop, after which a follower must not fetch all that it wrote.
- **Fix:** None; the bug is open.
- **Attempts:** Holding the versions whose roots a rebuild reports as damaged was built and removed: a damaged record that is still in its pack is found and fetched without it (`TestFollowerFetchesAWrittenFileWhoseRootAnIndexRebuildFindsDamaged`). Only a record that is gone with the index is missed. A date from which own versions count as stored was rejected: a follower also writes versions without their bytes, in a move onto a file, and would download those.
- **Test:** `TestFollowerReportsAWrittenFileAfterLosingItsRootAndIndex`, an expected failure.
