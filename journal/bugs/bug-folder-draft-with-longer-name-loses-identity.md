# An edited draft whose name extends the real one passed for a temporary file

- Found by: a model tester of [the fix for slow saves](bug-folder-slow-save-with-backup-is-a-move.md). It was a regression of 6da5f48.
- Symptom: Just after a save of `cut.proj.v2`, `mv cut.proj cut.proj.old; mv cut.proj.v2 cut.proj` was published as a delete of the draft. `cut.proj` lacked its history and
  another member's concurrent edit, which returned under the old name as a `lost_delete`.
- Cause: `mayBeTemporary` took any suffix for a temporary name, and tested only the age of the last version.
- Fix: The suffix must be punctuation, `.new` or `.temp`, and the version on which this folder's edits began must be under a minute old.
- Cost: A temporary file with another suffix that was published twice gives two moves, as in the earlier releases.
- Test: `TestEditedDraftKeepsItsIdentityAlthoughItsNameExtendsTheRealOne`.
