# Bug: macos-exfat-fsync-fails

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On macOS, a peer whose directory is on exFAT can run no folder and record no upload.

**Cause.** The bbolt file of a folder and `appendSaved` of an upload bypass the `ENOTTY` fallback of `platform.SyncFile`.

**Fix.** `appendSaved` uses the fallback. bbolt has no hook for its sync, so after `ENOTTY` the file is opened with `O_SYNC` and bbolt's syncs are off. One fsync after each commit was rejected, because the meta page could then precede its data. `writeOverlays` already had the fallback.

**Tests.** `TestStateIsSavedOnADiskWithoutFullSync`, in which a seccomp filter gives `ENOTTY`. Nothing ran on macOS.
