# A save published the held removal of most members

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** 200 files were deleted without a confirmation.
- **Cause.** Only a pure removal was counted.
- **Fix.** The net loss of files counts, without moved ones. `confirm --restore` marks the members as outdated, so it keeps the save.
- **Test.** `TestSaveDoesNotEndTheHoldOnRemovedMembersAndSurvivesTheirRestore`.
