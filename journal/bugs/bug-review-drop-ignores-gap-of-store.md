# `project drop` ignored a gap that only the store had recorded

- **Found by:** a model tester of the changes to the store.
- **Symptom:** With a small pack absent, the drop succeeded, and `reclaim` then deleted the only copy of a clip.
- **Cause:** The drop asked only the catch-up state for lost claims, and `reclaim` only subscribed projects.
- **Fix:** `MayHaveLostClaims` also counts the store's lost claims.
- **Test:** `TestProjectWithALostClaimIsNotDropped`.
