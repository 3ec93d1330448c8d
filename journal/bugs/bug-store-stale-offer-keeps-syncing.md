# Bug: store-stale-offer-keeps-syncing

**Found by.** A model tester of the store.

**Symptom.** A new keeper stayed `syncing` after its source found damage in a deleted file.

**Cause.** Nothing withdrew the offer of a complete tree.

**Fix.** A stalled download repeats all its watches, and a source answers a repeated watch with *incomplete* if it lacks any of the tree. This also covers evictions and deep trees, whose watch sees no refusal.

**Tests.** `TestSourceThatFindsDamageWithdrawsItsOffer`.

**Cost.** A new kind of offer.
