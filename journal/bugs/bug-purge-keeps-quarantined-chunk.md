# A purge kept the rest of a chunk with a bad sector

- **Found by** a model tester that read the code.
- **Symptom:** The readable part of a purged file of one chunk stayed, and the state was `deleted`.
- **Cause:** The erasure passed only present blobs to the store, which keeps a quarantined record until it is dropped.
- **Fix:** While the store has quarantined records, the erasure also drops its absent candidates.
- **Limit:** A record whose header is in the bad sector needed [another fix](bug-purge-keeps-chunk-with-unreadable-header.md).
- **Cost:** Each erasure reads the quarantined records again.
- **Test:** `TestPurgeErasesTheRestOfAChunkWithABadSector`.
