# A database that was opened during its rename lost the session's commits

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** They went to a log under the old name.
- **Cause.** The folder checked only before the rename.
- **Fix.** A unit is renamed in two steps, and is checked under a reserved name between them. Renaming back from the new name was rejected, because a program
  may have opened that too. The cost is one more rename and three fsyncs.
- **Test.** `TestUnitThatIsOpenedJustBeforeItsRenameKeepsItsPath`.
