# Purged bytes stayed after `deleted`

- **Found by** a model tester, in a failed run of the `mixed` workload.
- **Symptom:** A download's fsync took 2 s.
- **Cause:** The erasure aborted the download and slept for 1 s. Aborted downloads and batches reported no writes, and `reclaim` marked erased versions.
- **Fix:** The fetcher counts the writers of each tree, and the erasure waits for none. Every run reports its trees. A purge sweeps the store if a node of its trees is absent.
- **Test:** `TestDeletionIsReportedOnlyAfterASlowWriteOfADownload`, `TestPurgeErasesChunksThatNoStoredNodeLeadsTo`.
- **Cost:** A device that lacks a purged file examines its whole store at the deletion. Prunes do not cause that.
