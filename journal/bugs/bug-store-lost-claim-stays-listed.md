# Bug: store-lost-claim-stays-listed

**Found by.** A model tester of the store.

**Symptom.** After bit rot in an unsent claim and `project accept`, two synced peers served different files.

**Cause.** The fold kept the effects of the lost claim.

**Fix.** Accepting such a loss reopens the peer and rebuilds the derived tables. That start begins a new incarnation, because a synced folder would otherwise take the older version for a remote change, and repeats the acceptance.

**Tests.** `TestAcceptedLossRebuildsTheOwnersTables`, `TestAcceptedLossOfAClaimEndsItsEffects`.

**Cost.** The API is down during that rebuild. At first the command returned before it ended, so the next command failed; it now waits.
