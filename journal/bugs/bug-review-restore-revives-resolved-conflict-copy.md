# `restore` brought back a conflict copy that was deleted meanwhile

- **Found by** a model tester of the fixes to commands.
- **Symptom:** A concurrent delete, edit or rename of the copy was undone.
- **Cause:** The restore repeated each copy to keep it from merging.
- **Fix:** It writes nothing to the copies. A field in its own value restricts its merges to its descendants.
- **On the way:** A restored version without ancestry was rejected, because a delete that loses to it would not be reported.
- **Test:** `TestRestoreUndoesNoConcurrentChangeOfAConflictCopy`.
- **Cost:** An edit that is concurrent with such a restore becomes a conflict copy. The value has a new optional field.
