# A revert gave a file a false `moved` conflict

- **Found by** a model tester of the fixes to commands.
- **Symptom:** A file was moved to another project, restored and moved again. A revert of the restoring device listed a conflict.
- **Cause:** The second transfer did not supersede the tombstone of the first, so the revert brought the first back as concurrent.
- **Fix:** A transfer supersedes those tombstones.
- **Test:** `TestRevertOfARestoreBetweenTwoTransfersLeavesNoConflict`.
- **Cost:** None.
