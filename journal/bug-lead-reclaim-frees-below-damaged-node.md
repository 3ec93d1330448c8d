# `reclaim` freed the chunks below a damaged node

- **Found by** a model that read the code and the journal.
- **Symptom:** A repair of the node no longer completed the file.
- **Cause:** The marking cannot pass an unreadable node.
- **Fix:** The sweep spares the blobs whose parent rows name such a node of a held version. An index rebuild loses those rows, and the chunks are then fetched again.
- **Test:** `TestReclaimKeepsTheChunksBelowADamagedNodeOfAHeldVersion`.
