# `get` replaced a database that was opened during the download

- **Found by** a model tester of the clients.
- **Symptom.** The old log was applied to the new file.
- **Cause.** The lock was checked before the transfer.
- **Fix.** It is checked just before the rename.
- **Test.** `TestDatabaseThatIsOpenedDuringTheDownloadIsNotReplaced`.
