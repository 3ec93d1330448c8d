# A tag of a deleted directory was not reported

- **Found by** a model tester of recorded requests.
- **Symptom:** `conflicts` was empty after a concurrent tag and delete.
- **Cause:** Only the delete of a file recorded the metadata that it saw.
- **Fix:** The delete of a directory always writes `deleted_with`.
- **On the way:** Older deletes have no record and stay unreported; otherwise every tagged directory ever deleted would become a conflict.
- **Test:** `TestTagOfADeletedDirectoryIsReported`.
- **Cost:** One more operation for each deleted directory.
