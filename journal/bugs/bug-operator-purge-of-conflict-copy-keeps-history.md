# The purge of a conflict copy left that side's earlier versions

- **Found by** a model tester of the operator's tools.
- **Symptom:** They stayed readable after `deleted`.
- **Cause:** A side was one tree.
- **Fix:** A side has the ancestors from which no other listed version descends.
- **Test:** `TestPurgeOfAConflictCopyCoversTheEarlierVersionsOfItsSide`.
