# `verify` did not name a damaged pool copy

- **Found by** a model tester of the operator's tools.
- **Symptom:** The host had evicted the file, and the exit code was 0.
- **Cause:** The search skipped evicted versions.
- **Fix:** It visits every version of a pooled tree.
- **Test:** `TestVerificationNamesADamagedPoolCopyOfAnEvictedFile`.
