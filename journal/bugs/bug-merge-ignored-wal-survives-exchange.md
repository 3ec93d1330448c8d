# With the rule `*-wal`, an old log was applied to a new database

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The folder published the mix over the incoming version.
- **Cause.** The rule made the log an ignored member, which an exchange carries.
- **Fix.** A sidecar file takes the role of its database, on the disk and in a manifest. An ignored log of an encrypted database blocks the exchange of that
  database.
- **Test.** `TestRuleForLogsDoesNotCarryALogToAnotherVersion`.
