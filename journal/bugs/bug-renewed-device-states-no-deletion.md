# A device did not state its deletions under a new key

- **Found by** a model tester that read the code.
- **Symptom:** After `device renew`, `purge --list` would call the device `unconfirmed` while it is offline.
- **Cause:** A finished purge was never examined again.
- **Fix:** A purge is unfinished until the present key has stated it.
- **Test:** `TestDeviceStatesItsDeletionsUnderANewKey`.
