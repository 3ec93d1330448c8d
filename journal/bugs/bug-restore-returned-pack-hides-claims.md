# A returned pack hid the claims that had been received again

- **Found by** a model developer's run of the restore workload (seed 9105, with the upgrade).
- **Symptom:** an old backup was copied over a peer directory, the peer caught up, and then a newer backup was copied over it. The project
  was `synced` but lacked claims for good. Its folder showed orphans, was blocked, and published an old file.
- **Cause:** the newer backup made the first small pack longer again, so its claims were in two packs, and the owners' tables were rebuilt. The replay
  of the first pack did not pass such a claim on, because it was indexed, and moved its location. The rebuild then skipped the copy in the later pack,
  because the location was elsewhere. Reconciliation could not repair this, because the store deduplicated the claim. A missing pack that returned
  after a catch-up had the same effect.
- **Fix:** while the owners are rebuilt, the replay passes on each claim that it takes over from a later pack.
- **Wrong guess:** an `index/` mixed from two moments. The bug needs no restored index, but the guess led to [another](bug-restore-mixes-two-indexes.md).
- **Test:** `TestReturnedPackPassesOnTheClaimsThatWereStoredAgain`.
- **Cost:** none.
