# A host's `project drop` could end a hold that it had just confirmed

- **Found by** a model tester that read the code.
- **Symptom:** None was seen on real processes. A version that arrived during the drop could become cache without a confirmation.
- **Cause:** `actionDropHosted` deleted all holds, also those that `startCaching` had just recorded.
- **Fix:** It ends only the holds of `fetch`. The eviction before it ends the others that were confirmed.
- **Test:** `TestDropOfAHostedProjectEndsNoRequiredHoldWithoutAnEviction`.
