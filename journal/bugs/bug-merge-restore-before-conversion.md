# A restore to before a conversion left the bundle

- **Found by** a model tester of merges.
- **Symptom:** The old files appeared as a conflict copy, with exit code 0.
- **Cause:** The bundle counted as a later addition, and outranked the restored directory.
- **Fix:** The restore fetches the old files and deletes the bundle. A plain `restore` of a bundle ignores the directory that it was converted from.
- **Test:** `TestRestoreReturnsToTheStateBeforeAConversion`.
