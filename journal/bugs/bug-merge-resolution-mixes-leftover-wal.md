# Renaming a conflict copy over a database published a mix of both

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The leftover log of the primary was applied to the copy.
- **Cause.** Any log beside the name was applied.
- **Fix.** The log is merged when a conflict copy is written beside it. If a recorded file replaces a database whose log is as recorded, the log is removed,
  since its commits are in that version.
- **Test.** `TestDatabaseThatIsRenamedOverAnotherDoesNotGetItsLog`.
