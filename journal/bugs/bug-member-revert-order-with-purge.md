# A revert missed versions that a purge hid

- **Found by** a model tester of membership.
- **Symptom:** They returned unreported when the revert of the purging device canceled the purge.
- **Cause:** The first revert saw no head, yet recorded its window as complete.
- **Fix:** A revert also visits the files in the device's purge lists. One that met hidden versions records a zero digest, so `conflicts` lists them after any cancel.
- **On the way:** Superseding hidden heads was rejected: the earlier version is hidden too, and cannot be repeated.
- **Test:** `TestRevertCoversVersionsThatACanceledPurgeHid`.
- **Cost:** `conflicts` rereads the claims of such a window each time.
