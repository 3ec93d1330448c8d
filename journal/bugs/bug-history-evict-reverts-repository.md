# After `evict`, a folder published its old repository over a new commit

- **Found by** a model tester of recorded requests.
- **Symptom.** The other device's commit ended in a conflict copy of `.git`.
- **Cause.** Without the evicted manifest and index, the index that `git status` had refreshed looked like an edit.
- **Fix.** The cache directory keeps a baseline: the synced manifest and a digest of each Git index. A missing one is fetched. After 30 s without it, an
  unchanged bundle stays unchanged, and an edit becomes a concurrent version. Fetching alone was rejected, because an offline laptop would get a conflict with
  its own base. The cost is one more file of the manifest's size for each save, without fsync.
- **Test.** `TestEvictedRepositoryReceivesTheNextCommit`, `TestOfflineSaveOfAnEvictedBundleIsNoConflict`, `TestEditOfAVersionWhoseManifestIsGoneIsConcurrent`.
