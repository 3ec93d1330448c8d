# A follower was `synced` with damaged pinned files

- **Found by** a model tester of the archive.
- **Symptom:** `wait` exited with 0, and beyond 1,000 files nothing repaired them.
- **Cause:** The watch never heard of damage.
- **Fix:** Each version that a reindex records as missing requests a walk, and a due reindex means `syncing`.
- **Test:** `TestFollowerReportsAndFetchesItsDamagedCopies`.
- **Cost:** A project is `syncing` during a reindex.
