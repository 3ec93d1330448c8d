# After a new device's first crash, purges waited behind an unrelated file

- **Found by** a model developer's runs of `features` (seed 403) and `mixed` (seed 405), with 20 peers and 15 s.
- **Symptom:** On a peer that had lost no content, purges were still `waiting` after 90 s. Their reason named a file whose only copy was lost elsewhere.
- **Cause:** The index row that says that the store has lost nothing is written when the store is empty, and no replay derives it. The index has no log,
  so a kill before its first flush lost the row, like an index rebuild. A trace of the starts showed that on 4 of the 10 peers that were restarted with their data.
- **Fix:** The start with an empty store flushes the index in the background.
- **Test:** `TestNewStoreCountsAsIntactAfterACrash`.
- **Cost:** One small flush at such a start. A crash within that flush still loses the row.
