# A merge undid a restore

- **Found by** a model tester of merges.
- **Symptom:** The restored base merged with the conflict copy into that copy.
- **Cause:** Nothing recorded that the restore had seen the copy.
- **Fix:** A field in the restored value forbids the merge. Repeating each copy [undid concurrent changes](bug-review-restore-revives-resolved-conflict-copy.md).
- **On the way:** An ordinary edit that ends the overlap still merges, because its author may not have seen the copy.
- **Test:** `TestMergeDoesNotUndoARestore`.
- **Cost:** An edit that is concurrent with such a restore does not merge either.
