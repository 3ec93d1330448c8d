# Bug: store-damaged-claim-opens-no-gap

**Found by.** A model tester of the store.

**Symptom.** A claim that the replay found damaged opened no gap, so `reclaim` freed its 100 files.

**Cause.** Only claims in a claim set could become missing, and a skipped claim never enters one.

**Fix.** The store records each loss in `store/lost-claims` before it moves past the evidence. A loss of an unknown project is a gap of every project.

Rejected: an index table, which a rebuild after a compaction would lose.

**Tests.** `TestClaimLossLastsUntilItIsRepairedOrAccepted`, `TestReclaimKeepsTheContentOfRecordsThatMayReturn`.

**Cost.** A loss without refs needs `project accept` for each project before `reclaim` and purges free unreferenced blobs.
