# The rule `.git/` did not match a bundle

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The repository was published with all members.
- **Cause.** The engine treats a bundle as a leaf, and told the rules that it was a file.
- **Fix.** A bundle is a directory for the rules, on the disk, in the project and in the records.
- **Test.** `TestRuleForDirectoriesMatchesBundles`.
