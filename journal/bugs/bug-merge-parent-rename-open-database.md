# A folder renamed the directory of an open database

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The running transaction and later writes failed.
- **Cause.** Only the rename of a unit itself was checked.
- **Fix.** The units below a directory are checked before and after its rename. The cost is two walks of the subtree.
- **Test.** `TestUnitThatIsOpenedJustBeforeItsRenameKeepsItsPath`.
