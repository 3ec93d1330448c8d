# A purge waits while a purged chunk ends in a bad sector

- **Found by** a model that reviewed [the erasure of gaps](bug-purge-keeps-chunk-with-unreadable-header.md) on ext4. The bug is older than that change.
- **Symptom:** The purge stays `waiting` with "1 packs were not rewritten", and readable purged bytes stay in that pack. It needs an unreadable record that no device supplies, which keeps the pack. No live byte is lost.
- **Cause:** `clearUnusedPayloads` also overwrites the part of a payload that is in the bad sector. That write fails with EIO, and ends the erasure of the pack.
- **Open,** for lack of time. The erasure should omit the bad sectors that its scan has found, as `listErasableGaps` does.
- **Test:** `TestErasureCoversARecordThatEndsInABadSector` is expected to fail.
