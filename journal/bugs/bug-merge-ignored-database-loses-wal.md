# An exchange deleted the log of an ignored database

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The database lost its committed transactions.
- **Cause.** The log counted as covered by a member, so it was neither merged nor carried.
- **Fix.** A sidecar file takes the role of its database.
- **Test.** `TestIgnoredDatabaseKeepsItsLogThroughAnExchange`.
