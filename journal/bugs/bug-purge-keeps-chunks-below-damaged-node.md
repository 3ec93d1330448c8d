# A purge kept the chunks below its damaged node, and erased those of another damaged file

- **Found by** a model developer.
- **Symptom:** While any damaged file blocked the sweep, a purge reported `deleted` with all chunks of its own damaged tree stored. A purge also erased the chunks that it shared with a file whose root was damaged, so the repair of that root no longer completed the file. A sweep left 199 blobs of a tree of depth 3 without its root.
- **Cause:** Neither the erasure nor the marking passed an absent node. A pass of the sweep removes a blob only after its parent, and there were two passes.
- **Fix:** The parent rows of a node's children outlast its damage. An erasure now follows them, both to mark and to remove. The sweep repeats until it removes nothing.
- **Still open:** Chunks of an aborted upload have no parent rows, and an index rebuild loses those below an absent node. A store with such chunks, a purged version without its root and an unavailable held version without its root is the same whichever of the two the chunks belong to. Erasing them can destroy a file whose node returns, and waiting never ends if that file is lost. The purge keeps them, and its `deleted` now has a reason that says so.
- **Test:** `TestPurgeErasesOrphansAndSparesThoseOfADamagedFile`, `TestPurgeSparesTheChunksThatADamagedFileShares`, `TestSweepRemovesAllLevelsBelowAnAbsentRoot`. [A later fix](bug-deleted-with-orphan-chunks.md) makes such a purge wait.
- **Cost:** Between a loss and the next sweep, an erasure that meets absent nodes reads the content sets once for each tree level. A sweep that removes blobs reads the blob locations once more.
