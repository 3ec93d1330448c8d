# A backup that was copied over the index mixed two indexes

- **Found by** a model developer's randomized test of restores over a store: 6 of 400 seeds, with records of one size.
- **Symptom:** stored blobs were not found, locations pointed at other records, and the totals were wrong.
- **Cause:** two continuations of one backup give equal names to different tables. Pebble takes the newest manifest marker and checks only the sizes of its tables.
- **Fix:** an index with several markers is rebuilt, after its rows have shown which claims are missing. The marker now moves by rename, so a crash never leaves two.
- **Test:** `TestBackupsCopiedOverTheDirectoryKeepTheIndexConsistent`.
- **Cost:** a restore over an existing `index/` usually reads every pack. One into an empty directory does not.
