# A pending prune refused the eviction of its directory

- **Found by** a model tester of the operator's tools.
- **Symptom:** A laptop could not evict for weeks after the servers had finished a prune. The error named a current file.
- **Cause:** The eviction needed confirmations of a version that the others had erased.
- **Fix:** `evict` keeps such a version until the delay ends, and frees the rest. A drop is still refused, since it would end the delay early, and its error names the purge.
- **Cost:** One more query for the stored purged versions.
- **Test:** `TestEvictionKeepsOnlyThePrunedVersionsThatTheOthersHaveErased`.
- **On the way:** A model tester showed that the first fix kept a cached version that one keeper confirmed, and missed a pruned version with the current bytes. See `TestEvictionFreesACachedPrunedVersionThatOneDeviceConfirms` and `TestPrunedVersionWithTheCurrentBytesDoesNotRefuseAnEviction`. Such bytes stay until an `evict` or `reclaim` after the delay.
