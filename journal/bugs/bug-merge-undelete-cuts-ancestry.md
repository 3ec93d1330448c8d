# An undelete cut a file's ancestry

- **Found by** a model tester of merges.
- **Symptom:** Concurrent edits no longer merged, and the undone delete was reported as lost.
- **Cause:** The restored version named no claim.
- **Fix:** It repeats the deleted version with a new rank, and supersedes the tombstones.
- **On the way:** A reverted version is still restored without ancestry. A later revert [removed the repeat](bug-review-revert-deletes-undeleted-file.md) at first.
- **Test:** `TestMergesFollowTrueAncestry`, `TestUndoneDeleteIsNoConflictAndIsLoggedAsARestore`, `TestRevertOfAnUndoneDeleteAddsNoConflictCopy`.
- **Cost:** `conflicts` examines each restored file.
