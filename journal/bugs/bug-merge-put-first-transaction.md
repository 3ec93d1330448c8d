# `put` stored an invalid database during its first transaction

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The file had uncommitted pages and no header.
- **Cause.** `put` recognized a database only by its header.
- **Fix.** It uses the test of folders, which also looks at the journal.
- **Test.** `TestDatabaseInItsFirstTransactionIsSavedAsEmpty`.
