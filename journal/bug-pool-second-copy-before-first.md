# Delayed records give a file a second copy before another has its first

- **Found by** a model that read the code.
- **Symptom:** Two hosts with room for one copy of each file both take some files, and leave others without a copy.
- **Cause:** A host waits only a fixed time for the other hosts' records.
- **Fix:** None; the bug is open.
- **Attempt:** Syncing and pulling records after a change of capacity does not cover records that arrive later.
- **Test:** `TestEachFileGetsOneCopyFirstWhileRecordsAreDelayed`, an expected failure.
