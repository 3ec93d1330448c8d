# Retiring a device voided its reverts

- **Found by** a model tester of membership.
- **Symptom:** The next revert brought a reverted version back.
- **Cause:** Every record by a revoked device was dropped.
- **Fix:** A record is void only if a record in force covers it, or its author is an accomplice.
- **Test:** `TestRevertOfARetiredDeviceStaysInForce`.
- **Cost:** A stolen device's reverts count until that device is reverted.
