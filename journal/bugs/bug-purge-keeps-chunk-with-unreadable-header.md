# A purge kept the rest of a chunk whose header was in a bad sector

- **Found by** the model that made [the earlier fix](bug-purge-keeps-quarantined-chunk.md).
- **Symptom:** While another unreadable record kept the pack from being rewritten, the readable bytes of the purged chunk stayed.
- **Cause:** The erasure in place found records by their headers, and skipped the gaps between them.
- **Fix:** It also overwrites the readable bytes of a gap, except those of indexed and quarantined records. The two tables are scanned one after the other,
  so the number of records found must equal the counts in the pack's row. Otherwise the pack is skipped, and the purge tries again.
- **Cost:** Each compaction reads such a pack once more, and scans the location table if it has a gap. In a small pack, the erasure can hit a freed claim or the end of a header.
  If the sector then recovers, and the index is rebuilt before a compaction, the rebuild reports a claim loss, as it would with the sector still bad.
- **Tests:** `TestErasureCoversRecordsWhoseHeadersAreInABadSector`, `TestErasureKeepsADecisionWhoseHeaderIsInABadSector`.

**Open.** If the index was rebuilt while the sector was bad, nothing says which blob the bytes after it belong to. They may be a last copy that returns with the sector,
so erasing them would let a read error free a record. The same holds for all gaps of a pack that lacks a decision, because the index has no locations of decisions.
Failing the erasure instead would hold every purge on that device until its disk is replaced. `TestErasureCoversARecordThatARebuildCouldNotIdentify` is expected to fail.
