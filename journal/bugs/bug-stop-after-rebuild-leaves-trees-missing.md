# A stop just after an index rebuild left stored files recorded as missing

- **Found by** a model that read the code.
- **Symptom:** A follower's cached files stayed out of its content set until they were read.
- **Cause:** The queue of trees to resolve is in memory.
- **Fix:** An index row records that the queue of a rebuild was finished. A start without it queues all incomplete trees.
- **Test:** `TestTreesAreResolvedAfterAStopThatFollowsAnIndexRebuild`.
- **Cost:** One more lookup for each incomplete tree after a rebuild or an upgrade.
