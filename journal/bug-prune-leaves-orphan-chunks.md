# A prune leaves chunks that no stored node leads to

- **Found by** a model developer.
- **Symptom:** The chunks of an aborted write of a pruned version stay until `reclaim`.
- **Cause:** Only a purge requests a sweep of the store.
- **Fix:** None; the bug is open.
- **Attempt:** None for prunes, each of which would have to examine the whole store.
- **Test:** `TestPruneErasesChunksThatNoStoredNodeLeadsTo`, an expected failure.
