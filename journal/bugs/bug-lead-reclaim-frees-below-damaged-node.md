# `reclaim` freed the chunks below a damaged node

- **Found by** a model that read the code and the journal.
- **Symptom:** A repair of the node no longer completed the file.
- **Cause:** The marking cannot pass an unreadable node.
- **Fix:** See [bug-review-reclaim-frees-chunks-below-absent-node.md](bug-review-reclaim-frees-chunks-below-absent-node.md).
- **Test:** `TestReclaimKeepsTheChunksBelowADamagedNodeOfAHeldVersion`.
