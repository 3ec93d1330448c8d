# A store wipe deleted the ignored members of a bundle everywhere

- **Found by** a model tester of recorded requests.
- **Symptom.** The wiped device published a version without them, although nobody had saved.
- **Cause.** The read that repairs the store ran before the manifest had arrived, and built a version from the disk alone.
- **Fix.** The read uses the baseline of bug-history-evict-reverts-repository.md. So do the list of skipped members and the hold on removed members.
- **Test.** `TestBundleWithIgnoredMembersIsUnchangedForAnEmptyStore`.
