# The purge of a converted bundle's member erased nothing

- **Found by** a model tester of the operator's tools.
- **Symptom:** The path served the clip after `deleted`.
- **Cause:** The path selected the deleted file from before the conversion.
- **Fix:** A path inside a listed bundle is refused, for `prune` and `du` too.
- **Test:** `TestPurgeOfAMemberOfAConvertedBundleIsRefused`.
