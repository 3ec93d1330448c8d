# A compaction failed on a full disk although ballast remained

- **Found by** a model developer, from an occasional failure of `TestEvictionFreesSpaceOnANearlyFullDisk`.
- **Symptom:** the compaction of an eviction failed to write `manifest.tmp`.
- **Cause:** an index flush took the space that the decision had released, and the save of the manifest released no more.
- **Fix:** that save releases ballast and tries again.
- **Test:** `TestCompactionSavesItsManifestAfterTheReleasedBallastWasTaken`.
- **Cost:** none.
