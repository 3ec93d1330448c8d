# `verify` names no damaged version of a pending purge

- **Found by** a model that read the code.
- **Symptom:** The report omits a file that a cancel would list again.
- **Cause:** `ScanVersions` skips all purged versions, erased or not.
- **Fix:** None; the bug is open.
- **Attempt:** None.
- **Test:** `TestVerificationNamesADamagedVersionOfAPendingPurge`, an expected failure.
