# A device that knew of its revocation accepted a purge

- **Found by** a model tester of the operator's tools.
- **Symptom.** `purge --yes` and `project set --copies` exited with 0, and reached nobody.
- **Cause.** They consulted only the catalog, which lacks the revocation of a device that was offline.
- **Fix.** The commit of a purge, a cancel or a setting also checks for a refusal. Such a device reports `offline` instead of `synced`, so `wait` does not succeed.
- **Test.** `TestRefusedDeviceIsNotSyncedAndGivesNoOrders`.
