# A new edit was held as a restore

- Found by: a model tester of the mixed workload.
- Symptom: It had the size and mtime of another member's version.
- Cause: The guard compared no bytes.
- Fix: Size and mtime only select the files to read, and their bytes decide.
- Test: `TestOfflineSavesThatResembleOldVersionsArePublished`.
