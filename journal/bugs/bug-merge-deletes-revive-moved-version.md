# Two stale deletes revived the content of an old rename

- **Found by** a model tester of merges.
- **Symptom:** The file returned with long-replaced text.
- **Cause:** The delete of a stale base left `moved_content`.
- **Fix:** It supersedes the moves that repeat only ancestors of its base.
- **Test:** `TestDeletesOfBothMergeInputsReviveNoMovedVersion`.
