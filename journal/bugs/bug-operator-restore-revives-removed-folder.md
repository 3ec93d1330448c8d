# A restored peer directory synced a removed folder

- Found by: a model tester of the operator's tools.
- Symptom: The files that had since been removed from that directory were deleted everywhere.
- Cause: `folder remove` left a marker that matched the backup.
- Fix: It writes a marker that pauses such a folder. A copied peer directory also starts a recovery.
- Test: `TestRestoredPeerDirectoryDoesNotSyncARemovedFolder`.
