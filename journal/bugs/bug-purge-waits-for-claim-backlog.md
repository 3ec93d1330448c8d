# A purge waits on a full disk with a large backlog of claims

- **Found by** the model that fixed purges on full disks.
- **Symptom:** The device cannot finish the exchange that precedes the deletion.
- **Cause:** Refused claims may use only half of the ballast.
- **Fix:** None; the bug is open.
- **Why no fix is possible:** A backlog of any size cannot fit a fixed ballast. Deleting without it would skip the claims that list a named version again, such as a concurrent upload or move, and could erase a current file. The state is `waiting`, with the reason. The test calls the step that stores them, because the exchange takes 30 s to time out.
- **Test:** `TestFullDiskStoresALargeBacklogOfClaimsForAPurge`, an expected failure.
