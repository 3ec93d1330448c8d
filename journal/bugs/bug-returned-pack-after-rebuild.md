# After an index rebuild or an upgrade, a returned pack brought purged bytes back

- **Found by** a model tester of the operator's tools.
- **Symptom:** A clip was purged, the index was rebuilt or the peer upgraded from 2ad0fa0, and then the absent packs of a backup were copied in. The bytes stayed, and the device reported `deleted`.
- **Cause:** Only a compaction recorded the sequence below which an unindexed bulk pack counts as returned, and only in the index.
- **Fix:** Each start also records the highest sequence of the manifest, after its replay. A manifest of format 1 or 2 does not know the sequences of removed packs, so 65,536 are reserved for them.
  This also covers a bulk pack that was merely absent during a purge.
- **Test:** `TestReturnedBulkPackRebuildsTheOwners`.
- **Cost:** While a bulk pack is unreadable and unindexed, each start reads all claims again. If the manifest is lost together with the index, a returned pack that is newer than all others goes unnoticed.
