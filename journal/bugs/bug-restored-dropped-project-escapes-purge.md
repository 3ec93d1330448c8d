# Purges did not reach a dropped project whose packs returned

- **Found by** a model tester of the operator's tools.
- **Symptom:** After a backup from before `project drop` was copied over the store, the device kept purged bytes and was `not_subscribed`.
- **Cause:** The eraser visited only subscribed projects. An interrupted drop, a claim that arrives during a drop and a pack that is not worth its rewrite leave bytes too.
- **Fix:** The delay of a purge also runs for a dropped project. At its end `EraseLeftovers` repeats the drop, sweeps the store and rewrites the packs. If a stored version is not confirmed, the device follows the project, and the purge selects its own versions.
- **Rejected:** Following every dropped project that has claims. A busy project leaves a claim in most drops, which would then undo themselves.
- **Cost:** One sweep for each purge of a dropped project. A device with leftovers that is offline at the end of the delay becomes a follower again.
- **Tests:** `TestPurgeReachesADroppedProjectWhosePacksReturn`, `TestPurgeOfADroppedProjectErasesChunksWithoutClaimsAfterItsDelay`.
