# The cache freed the pool's running download

- **Found by** a model tester of the archive.
- **Symptom:** A nearly full host received 433 MiB for a file of 60 MiB, and had no copy.
- **Cause:** A reserved tree counted as cached.
- **Fix:** A reservation holds the tree against the cache, as a read does.
- **Test:** `TestCacheDoesNotFreeADownloadOfThePool`.
