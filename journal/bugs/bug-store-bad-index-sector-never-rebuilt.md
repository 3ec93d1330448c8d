# Bug: store-bad-index-sector-never-rebuilt

**Found by.** A model tester of the store.

**Symptom.** With a bad sector in an index table, reads failed after every restart.

**Cause.** Only a wrong checksum marked the index corrupt.

**Fix.** Three failed reads of a table mark it too.

**Tests.** `TestUnreadableIndexTableLeadsToRebuild`.

**Cost.** An outage that fails reads but not writes causes a rebuild.
