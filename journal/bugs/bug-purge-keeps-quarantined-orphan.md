# A purge keeps the rest of an unreadable chunk below an unreadable node

- **Found by** a model that reviewed [the erasure of gaps](bug-purge-keeps-chunk-with-unreadable-header.md) on ext4. The bug is older than that change.
- **Symptom:** One bad sector had the end of a file's last chunk and the nodes above it. The purge reported `deleted`, and the readable start of that chunk stayed.
- **Cause,** by reading: The erasure does not reach the chunk without its parent, and the sweep of unreferenced blobs visits no quarantined records.
- **Open,** for lack of time. The sweep should also free the unmarked quarantined records.
- **Test:** `TestPurgeErasesTheRestOfAnUnreadableChunkBelowAnUnreadableNode` is expected to fail.
