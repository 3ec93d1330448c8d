# Bug: store-damaged-history-stalls-keeper

**Found by.** A model tester of the store.

**Symptom.** Damage in a chunk of 100 versions left a keeper `syncing` beside a holder.

**Cause.** Only the reconciliation of content sets found dropped downloads again. It compares root blobs, and a damaged tree still has its root.

**Fix.** While trees are dropped, a rescan tracks those whose root is stored again, after a new source and otherwise every 30 s.

**What failed.** A rescan at the moment of the new link displaced downloads whose offers were under way, so it now waits 2 s.

**Tests.** `TestDamagedHistoryIsRepairedWhenItsHolderReturns`.

**Cost.** One or two passes over the missing trees for each rescan.
