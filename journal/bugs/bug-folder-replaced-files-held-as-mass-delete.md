# Deleting temporary backups was held as a mass delete

- Found by: a model tester of clients. A regression of [folder-mass-delete-hidden-by-additions](bug-folder-mass-delete-hidden-by-additions.md).
- Symptom: `mv a a.old; cp -a a.old a; rm -rf a.old` for two directories of 66 files made the folder `blocked`.
- Cause: The guard ignored all additions of the series, also those that replace the deleted files.
- Fix: A deleted file counts as kept if an addition has its bytes, or the path that it had before the series moved its directory. The second is a save by rename of a whole directory.
- Cost: One scan of the records before a delete is held.
- Test: `TestDeleteOfReplacedFilesIsNoMassDelete`.
