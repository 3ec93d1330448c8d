# `touch trip` deleted the directory `trip-journal`

- **Found by** a model tester that followed others' leads.
- **Symptom.** The directory left the project and all other folders.
- **Cause.** An entry that is not a regular file was read as an absent one, and so as a sidecar file with a blank header.
- **Fix.** Only a regular file is a sidecar file. A synced file also stays an ordinary one until a database takes the name that it extends.
- **Test.** `TestOnlyRegularFilesAreSidecars`, `TestSyncedFileStaysOrdinaryBesideAnEmptyFile`.
