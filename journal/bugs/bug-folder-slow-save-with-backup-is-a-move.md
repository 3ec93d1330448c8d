# A save that kept a backup was published as two moves

- Found by: a model tester of clients.
- Symptom: A program wrote `x.blend@`, and 80 ms or more later renamed `x.blend` to `x.blend1` and the new file to `x.blend`. The tags went to the backup, and so did another member's concurrent edit, without a conflict.
- Cause: The temporary file had been published, and a recorded identity outranked the rule for backups.
- Fix: The planner makes the backup another file, after which the rename is a save like any other over a recorded file. That requires a longer backup name with the old stem, and a temporary file
  without tags or edits that this disk wrote less than a minute before its rename. Swaps and rotations stay moves.
- Regression: The first version tested only the last mtime. Two model testers showed that an old draft which had just been saved then lost its history and a concurrent edit.
- A model tester then showed that `plan.bak` for `plan.dwg`, and `cut.new` for `cut.proj`, failed the tests of length. Such extensions now count too (`TestSlowSaveIsRecognizedByTheExtensionsOfItsFiles`).
- Refusing every edited file then failed for quick saves that reuse the temporary name. A [temporary name](bug-folder-draft-with-longer-name-loses-identity.md) now suffices (`TestSlowSaveMayReuseItsTemporaryFile`).
- Cost: `mv cut cut-old; mv new cut` within a minute of creating `new` is a save of `cut`, and `cut-old` starts a new history.
- Limits: A temporary file with an unrelated name that was published twice still gives two moves. Disks without inode numbers are unchanged. A temporary file is published there only after 2.1 s.
- Test: `TestSaveWithABackupKeepsItsIdentityAfterItsTemporaryFileWasPublished`.
