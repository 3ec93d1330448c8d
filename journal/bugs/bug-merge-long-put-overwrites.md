# A long put overwrote saves that arrived meanwhile

- **Found by** a model tester of merges.
- **Symptom:** Another member's file and bundle were superseded with no conflict copy.
- **Cause:** Each batch, and each bundle, took its base when the stream reached it.
- **Fix:** One snapshot from the request's start supplies all bases, also for conversions and puts into a bundle. A file that the request sends unchanged leaves a later edit listed.
- **Test:** `TestBatchSupersedesOnlyWhatItsStartListed`, `TestImportKeepsAMemberThatChangedSinceItsStart`.
- **Cost:** An index snapshot stays open for the request, and each file needs more lookups.
