# Renaming a directory in a bundle deleted its ignored members

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The clip was in no current version.
- **Cause.** An ignored member went with the directory above it.
- **Fix.** It keeps its path, unless it is a system file or a temporary one.
- **Test.** `TestRenameOfADirectoryInABundleKeepsItsIgnoredMembers`.
