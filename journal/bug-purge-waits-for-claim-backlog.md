# A purge waits on a full disk with a large backlog of claims

- **Found by** the model that fixed purges on full disks.
- **Symptom:** The device cannot finish the exchange that precedes the deletion.
- **Cause:** Refused claims may use only half of the ballast.
- **Fix:** None; the bug is open.
- **Attempt:** None. The test calls the step that stores them, because the exchange takes 30 s to time out.
- **Test:** `TestFullDiskStoresALargeBacklogOfClaimsForAPurge`, an expected failure.
