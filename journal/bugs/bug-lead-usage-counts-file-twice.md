# `du` counted a file twice

- **Found by** a model tester of the archive, once.
- **Symptom:** `FILES` and `CURRENT` exceeded the listing.
- **Cause:** Two permanodes with one path and equal bytes are one entry, but each was counted.
- **Fix:** Each current tree counts once for a path. The other version counts as old.
- **Test:** `TestUsageCountsEqualConcurrentFilesOfOneNameOnce`.
