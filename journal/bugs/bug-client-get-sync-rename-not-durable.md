# `get --sync` ended before its renames were durable

- **Found by** a model tester of clients.
- **Symptom:** After an unplug, the last file and each bundle had only their temporary names.
- **Cause:** Only the bytes of files were fsynced.
- **Fix:** Each file is fsynced after it has its mtime and mode, and each directory after a change. A previous bundle is removed only after that.
- **Test:** `TestSyncedGetSurvivesAPowerLoss`.
- **Cost:** With `--sync`, two fsyncs for each file instead of one.
