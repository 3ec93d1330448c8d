# Bug: store-reclaim-frees-content-of-absent-pack

**Found by.** A model tester of the store.

**Symptom.** While a small pack was away, a sole keeper showed no gap, and `reclaim` freed the content of its claims.

**Cause.** The catch-up ended at once, and only the last two claims could open a gap.

**Fix.** The refs of the claims in a missing pack, or its range if the index lacks them, go to `store/lost-claims`.

**Tests.** `TestClaimLossLastsUntilItIsRepairedOrAccepted`.

**Cost.** 64 bytes on disk for each lost claim, and its entry in memory, until it returns.
