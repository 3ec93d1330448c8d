# `verify` named no damaged version of a pending purge

- **Found by** a model that read the code.
- **Symptom:** The report omitted a file that a cancel would list again.
- **Cause:** `ScanVersions` skipped all purged versions, erased or not.
- **Fix:** It skips only the erased ones.
- **Test:** `TestVerificationNamesADamagedVersionOfAPendingPurge`.
- **Cost:** Purging a lost file ends its report only after the delay.
