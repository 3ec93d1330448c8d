# A merge undid a restore

- **Found by** a model tester of merges.
- **Symptom:** The restored base merged with the conflict copy into that copy.
- **Cause:** Nothing recorded that the restore had seen the copy.
- **Fix:** The restore repeats each copy, discarding the replaced version, so the ancestry forbids the merge.
- **On the way:** An ordinary edit that ends the overlap still merges, because its author may not have seen the copy.
- **Test:** `TestMergeDoesNotUndoARestore`.
- **Cost:** One more claim and history row for each copy.
