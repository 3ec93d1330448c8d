# When a rule went, a local member overwrote one that the disk never had

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** No conflict was reported.
- **Cause.** Any local change counted as an edit of the synced version.
- **Fix.** If both differ from what the disk last had, the bundle is published as a concurrent version.
- **Test.** `TestMemberThatWasWrittenApartWhileIgnoredGivesAConflict`.
