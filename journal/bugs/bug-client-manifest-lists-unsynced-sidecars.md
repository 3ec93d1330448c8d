# The manifest listed sidecar files of SQLite

- **Found by** a model tester of clients.
- **Symptom:** A synced copy of the card lacked them and had other bytes for their database, so it failed the manifest.
- **Cause:** The manifest ignored only system files.
- **Fix:** It also ignores sidecar files, their databases, and the transient members of bundles.
- **Test:** `TestManifestOmitsWhatSyncedFoldersOmitOrRewrite`.
- **Cost:** Those files are saved and verified, but have no hash in the manifest.
- **Replaced check:** The tester's card had only files that manifests now ignore, so it got no manifest. The replacement adds `clip.mov`, and requires it in the manifest.
