# An interrupted `fetch` of a file that was written before a drop never finished

- **Found by** a model tester that read the code.
- **Symptom:** After a restart the follower did not go on.
- **Cause:** `fetch` recorded no hold for a version that the device wrote, which fetches nothing after a drop or a wipe.
- **Fix:** It records one unless the device already fetches the version.
- **Test:** `TestInterruptedFetchOfAFileThatWasWrittenBeforeADropIsFinished`.
