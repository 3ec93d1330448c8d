# An orphaned log kept a folder `syncing` for good

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The delete of its directory was retried with a false reason.
- **Cause.** A sidecar file has no node, so it looked like an entry that had just appeared.
- **Fix.** It keeps the directory and is reported, like an ignored entry.
- **Test.** `TestOrphanedLogKeepsADeletedDirectoryAndIsReported`.
