# Bug: catalog-keeps-uncommitted-claims

**Found by.** A model that reviewed the code.

**Symptom.** By reading: after a failed index commit, the catalog kept unacknowledged claims until a restart.

**Cause.** The indexer applies catalog claims before the commit.

**Fix.** Such a failure fails the store, so the peer reopens.

**Tests.** `TestFailedCommitAfterTheIndexerFailsTheStore`.

**Cost.** A reopening.
