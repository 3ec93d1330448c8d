# A prune left chunks that no stored node leads to

- **Found by** a model developer.
- **Symptom:** The chunks of an aborted write of a pruned version stayed until `reclaim`.
- **Cause:** Only a purge requested a sweep of the store.
- **Fix:** A prune requests it too.
- **Test:** `TestPruneErasesChunksThatNoStoredNodeLeadsTo`.
- **Cost:** A device that lacks a node of a pruned version, as most followers do, examines its whole store at the end of the delay.
