# Bug: macos-exfat-fsync-fails

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On macOS, a peer whose directory is on exFAT can run no folder and record no upload.

**Cause.** The bbolt file of a folder and `appendSaved` of an upload bypass the `ENOTTY` fallback of `platform.SyncFile`.

**Fix.** None was attempted; the bug is open. Both need that fallback.

**Tests.** None. The error comes from `F_FULLFSYNC`, which Linux lacks.
