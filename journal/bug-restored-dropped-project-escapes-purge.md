# Purges do not reach a dropped project whose packs returned

- **Found by** a model tester of the operator's tools.
- **Symptom:** After a backup from before `project drop` was copied over the store, the device kept purged bytes and was `not_subscribed`.
- **Cause:** The later record of the drop survives beside the returned packs, so `FollowUnconfirmedDrops` skips the project.
- **Fix:** None was attempted; the bug is open.
- **Test:** `TestDroppedProjectIsFollowedAfterItsPacksReturn`, an expected failure.
