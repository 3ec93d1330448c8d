# A database that replaced an empty file got its hot journal

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The folder rolled it back to 0 bytes, and published that.
- **Cause.** Sidecar files were detached only from a database or a free name.
- **Fix.** Folders and `get` call one function before each replacement.
- **Test.** `TestDatabaseThatReplacesAnEmptyFileDoesNotGetItsJournal`.
