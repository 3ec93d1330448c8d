# `restore` did not undo a `conflicts --keep` that retained a third edit

- **Found by** a model tester of the clients. It was a regression of merge-keep-drops-third-edit.
- **Symptom.** `restore FILE` gave one of the edits alone, and not the merge that was listed before the keep. `diff` compared with the same version.
- **Cause.** Such a keep repeats each retained edit, and these then merge. The newest version with other content was one of the repeats.
- **Fix.** The previous version of a merge is none of the inputs that one command has repeated together.
- **Test.** `TestRestoreUndoesAKeepThatRetainedAThirdEdit`.
