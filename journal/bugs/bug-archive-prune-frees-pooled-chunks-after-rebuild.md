# A prune freed chunks of pool copies after an index rebuild

- **Found by** a model tester of the archive.
- **Symptom:** With one host, 6 of 6 current files were lost.
- **Cause:** An overflow of the resolve queue skipped deferred versions, so pooled trees had no referrer rows, and no collection marked them.
- **Fix:** The overflow resolves deferred trees, and every collection marks the pooled ones.
- **Test:** `TestEvictionKeepsTheChunksOfAPooledTreeWithoutReferrerRows`.
- **Cost:** A free on a host reads the rows of its evicted versions.
