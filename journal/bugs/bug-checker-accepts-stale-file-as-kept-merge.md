# Two exemptions of the checker accepted wrong results

- Found by: a model that reviewed them, with constructed histories.
- Symptoms: A folder passed with any outdated document that it reported as a [kept merge](bug-folder-merge-of-lost-input-replaced.md). A removed file passed if it
  returned at another path beside its [renamed duplicate](bug-checker-rejects-renamed-duplicate.md).
- Causes: `keepsMergeOfLostVersion` looked at neither the file's rows nor the reason of the copy's wait. `hasRenamedDuplicate` looked only at the removed path.
- Fixes: The file must have all changes of a version that is gone, and the copy must wait for its content. No folder may have the removed bytes twice.
- Tests: `TestMixed`, `TestRenamedConflictCopySurvivesTheRemovalOfItsDuplicate`.
