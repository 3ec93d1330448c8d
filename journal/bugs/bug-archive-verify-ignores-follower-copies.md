# A follower forgot the damage to its written and fetched files

- **Found by** a model tester of the archive.
- **Symptom:** After a restart `verify` exited with 0, and nothing was repaired.
- **Cause:** Only pinned paths made a follower fetch.
- **Fix:** One function, `isFetched`, drives downloads, `synced` and `verify`. A reindex gives a lost written version a hold.
- **On the way:** Fetching every written version would refill a laptop after a wipe or a drop. The first commit left simulated followers, which start no watch, `syncing`.
- **Test:** `TestFollowerReportsAndFetchesItsDamagedCopies`, `TestFollowerDoesNotFetchWhatItWroteBeforeADrop`.
- **Cost:** Every followed project has a watch, which reads the missing versions at the start and after a loss. That hold is only in the index.
