# Bug: store-synced-before-reindex

**Found by.** A model tester of the store.

**Symptom.** After the loss of a bulk pack, `wait` exited 0 with 14 of 40 files incomplete.

**Cause.** The missing trees are recorded only by the background reindex.

**Fix.** A project awaits content while its reindex is due.

**Tests.** `TestProjectIsNotSyncedBeforeTheReindexOfALoss`.

**Cost.** None.
