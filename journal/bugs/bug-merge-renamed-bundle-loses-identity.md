# A bundle that was renamed and saved lost its tags and history

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The folder published a delete and a new bundle.
- **Cause.** Only a file was recognized by its inode number and birth time.
- **Fix.** A bundle is too.
- **Test.** `TestBundleThatIsRenamedAndSavedKeepsItsPermanode`.
