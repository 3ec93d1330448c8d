# After `evict`, a save deleted the ignored members of a bundle

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The new version lacked the media, also when a plain library converted.
- **Cause.** The version was built from the disk alone if the synced one was incomplete.
- **Fix.** It is built on the baseline, or on the listing of the plain directory, and waits until the ignored members have been fetched. The cost is that the
  save brings the evicted media back to the device, and waits while it is offline.
- **Test.** `TestSaveOfAnEvictedBundleKeepsItsIgnoredMembers`.
