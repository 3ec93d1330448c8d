# `open` through the mount followed a replaced symlink

- **Found by** a model tester of clients.
- **Symptom:** For half a second it read the old target, or failed on a path whose type had changed.
- **Cause:** The kernel resolves symlinks and types from its cache before the mount sees the `open`.
- **Fix:** The kernel caches only the names of directories. One that is no longer a directory answers `ESTALE`, so Linux resolves the path again. The mount's own cache of listings serves no symlinks; for a listed file that becomes a directory it still lags by the delivery of one event.
- **Test:** `TestOpenSeesAReplacedSymlinkAndAChangedType`.
- **Cost:** One more request to the peer for each `opendir`, each absent name, and each lookup of a file that was not listed since the last claim.
