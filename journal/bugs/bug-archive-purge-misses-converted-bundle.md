# The purge of a renamed bundle left its footage

- **Found by** a model tester of the archive.
- **Symptom:** `restore` of the old name returned it.
- **Cause:** The files from before the conversion stay deleted at the old path.
- **Fix:** A purge also selects the deleted files of the directory that the bundle's creating command deleted.
- **On the way:** The first test did not convert the directory, and passed without the fix.
- **Test:** `TestPurgeOfARenamedBundleCoversTheFilesThatItWasConvertedFrom`.
