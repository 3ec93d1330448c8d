# The first start after an upgrade undid offline changes

- Found by: a model tester of the operator's tools.
- Symptom: Files that were put back were deleted, and a move was undone.
- Cause: A migrated state had no last write time, so every claim of the device counted as later than it.
- Fix: Only claims with the folder's mark can start a replay, and those of format 1 have none. The mtime of the state file is the time of its last
  session.
- Test: `TestOfflineChangesThatRepeatCommandsOfTheDeviceArePublished`.
