# The manifest listed temporary files

- **Found by** a model tester of clients.
- **Symptom:** A synced copy of a card with a `*.TMP` file failed the manifest.
- **Cause:** The manifest ignored only system files.
- **Fix:** It also has the folders' patterns for temporary files and for `.pmesh-*`.
- **Test:** `TestManifestOmitsWhatSyncedFoldersOmitOrRewrite`.
- **Cost:** Those files are saved and verified, but have no hash in the manifest.
