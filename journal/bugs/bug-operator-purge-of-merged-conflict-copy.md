# The purge of a merged conflict copy erased nothing

- **Found by** a model tester of the operator's tools.
- **Symptom:** It stayed listed after `deleted`.
- **Cause:** Only the merge record was named.
- **Fix:** A side includes the inputs of its merge.
- **Test:** `TestPurgeOfAConflictCopyThatIsAMergeCoversItsInputs`.
