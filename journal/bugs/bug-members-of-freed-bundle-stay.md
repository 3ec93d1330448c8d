# Members that were read after their bundle was freed could not be freed

- **Found by** a model that read a bundle through the mount on a follower with `cache_size`.
- **Symptom:** The cache stayed above its bound, and on a small disk reads failed with `ENOSPC`. Release 0.2.0 has the second symptom too.
- **Cause:** The cache finds members through the bundle's tree nodes, which were fetched only together with the manifest. A free removed them, but the manifest stayed in memory.
- **Fix:** `RecordBundleRead` also fetches the nodes whenever the root is absent.
- **Test:** `TestMemberThatIsReadAfterItsBundleWasFreedIsCached`.
