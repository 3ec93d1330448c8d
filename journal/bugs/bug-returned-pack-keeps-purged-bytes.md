# Packs that returned from a backup brought purged bytes back

- **Found by** a model tester of the operator's tools.
- **Symptom:** After a backup was copied over `store/` without replacing newer files, the device kept the bytes and reported `deleted`. 2ad0fa0 deleted such packs, so this was a regression.
- **Cause:** Only a returned small pack cleared the tables that record finished erasures.
- **Fix:** The index records the highest sequence of a compacted bulk pack. An unindexed bulk pack that is no newer clears those tables before its replay, so the purges are repeated.
- **Test:** `TestPurgeIsRepeatedAfterPacksReturnFromABackup`.
- **Cost:** Such a start reads all claims again. A rebuilt or upgraded index lacked the row, which is [another bug](bug-returned-pack-after-rebuild.md).
