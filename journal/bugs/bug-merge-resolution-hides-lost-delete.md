# A delete that lost to a resolution was not reported

- **Found by** a model tester of merges.
- **Symptom:** The file returned, and `conflicts` was empty.
- **Cause:** Only edits and moves counted as overriding a delete.
- **Fix:** Repeats count too, except those of reverts and of opposite resolutions.
- **Test:** `TestDeleteThatLosesToAResolutionIsReported`.
