# The log of an encrypted database was neither saved nor applied

- **Found by** a model tester of merges, bundles and databases and a model tester of the clients.
- **Symptom.** `put` and folders omitted it without a notice, and `get` deleted the only copy.
- **Cause.** Any file with the header of a log counted as covered by an image, although none is made of an encrypted database.
- **Fix.** Beside other content such a file is an ordinary file, and `put` names an orphan. `get` detaches sidecar files only just before its rename. The first
  attempt let a folder delete a log that it had published before the database, because the snapshot showed it as an orphan. The cost is that concurrent use of
  an encrypted database gives conflict copies of its sidecar files.
- **Test.** `TestLogOfAnEncryptedDatabaseIsAnOrdinaryFile`, `TestLogOfAnEncryptedDatabaseIsSavedAndNeverRemoved`,
  `TestConcurrentLogsOfAnEncryptedDatabaseAreBothReceived`.
