# Two WAL databases of one process corrupted each other on the drive

- **Found by** a model whose script wrote five databases from one process. With one database, as in the tests, nothing failed.
- **Symptom:** `SQLITE_CORRUPT` and `SQLITE_IOERR_SHORT_READ` after a close and an open within half a second, without any fault.
- **Cause:** The reply to `SETATTR` had the inode number 0, which the kernel cached. A checkpoint ends with `ftruncate`, so SQLite took two databases for one file and shared their locks and `-shm`.
- **Fix:** Both `Setattr` methods fill the number.
- **Test:** `TestInodeNumberOutlastsAChangeOfAttributes`.
