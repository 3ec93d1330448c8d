# `reclaim` deleted intact chunks while a pack was absent

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** The pack with a clip's root node was away for one run. After `reclaim`, its return no longer completed the only copy.
- **Cause:** The marking cannot pass an absent node, so the chunks below it looked unreferenced.
- **Fix:** A sweep runs only if another device has each held version that lacks a node. Otherwise `reclaim` names the file and keeps the blobs.
- **On the way:** Sparing the blobs whose parent rows name an absent node failed for two absent levels, and after an index rebuild.
- **Test:** `TestReclaimKeepsTheChunksBelowADamagedNodeOfAHeldVersion`.
- **Cost:** While such a version has no reachable copy, aborted writes are not freed. For purges, see [bug-review-purge-skips-sweep-for-unrelated-file.md](bug-review-purge-skips-sweep-for-unrelated-file.md).
