# Bug: store-history-ends-holder-search

**Found by.** A model tester of the store.

**Symptom.** A keeper did not fetch a clip after its author woke, if it had fetched 100 old versions meanwhile.

**Cause.** An old version displaced any stalled download, and the search for holders saw only tracked ones.

**Fix.** Old versions have a bound of their own and displace only each other. The search also runs while a dropped tree is missing.

**Tests.** `TestOldVersionsDoNotDisplaceAStalledCurrentFile`, `TestHoldersOfDroppedTreesAreSought`.

**Cost.** A keeper with dropped trees keeps dialing the subscribers that it has not reached.
