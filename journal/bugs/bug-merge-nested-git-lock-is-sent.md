# Git's lock files were sent from a repository inside another bundle

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** They blocked git on every device.
- **Cause.** Only the name of the outermost bundle selected the rules.
- **Fix.** The innermost repository does, for lock files, ignore rules and the index.
- **Test.** `TestRepositoryInsideABundleFollowsTheRulesOfGit`.
