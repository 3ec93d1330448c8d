# Bug: folder-rename-over-ignored-file-undone

**Found by.** A model, in the notes of an earlier round.

**Symptom.** After the rule had ended, the old file had the name again, and the renamed one was a conflict copy.

**Cause.** `resolveOverwrite` skipped a record with any doubt, which every ignored one has.

**Fix.** Only a doubt about the content prevents it.

**Tests.** `TestRenameOverAnIgnoredFileIsPublishedOnceTheRuleEnds`.
