# A renewed or readmitted host stopped being a host

- **Found by** a model tester of the operator's tools.
- **Symptom:** Its copies no longer counted.
- **Cause:** The new key got the effective modes, and no hosting claim.
- **Fix:** It gets the own modes and the hosting.
- **Test:** `TestRenewedHostStaysAHost`.
