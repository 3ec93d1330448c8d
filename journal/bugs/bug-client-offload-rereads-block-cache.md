# On FUSE drivers the second read of a card came from a cache

- **Found by** a model tester of clients.
- **Symptom:** A read that once returned wrong bytes was confirmed by the second, on exfat-fuse.
- **Cause:** The driver reads the block device through the page cache, and only the file's pages were bypassed.
- **Fix:** `uncached.Open` also evicts the device's pages, for the store's verification too. If the user cannot open the device, `offload` saves the card but fails unless `--accept-cached-reads` is given. The store then verifies as before.
- **Test:** `TestSecondReadBypassesTheCacheOfTheBlockDevice`.
- **Cost:** The driver reads its metadata again for each file. A user without access to the device needs two runs.
