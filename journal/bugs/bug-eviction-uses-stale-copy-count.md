# An eviction used the number of copies from before its wait

- **Found by** a model tester of the operator's tools, as a lead.
- **Symptom:** A device that was catching up freed a file with `min_copies` confirmations, although the project needed more.
- **Cause:** `runEviction` read the setting first.
- **Fix:** It is read before each query.
- **Test:** `TestEvictionNeedsTheCopiesThatTheCatalogHasAfterItsWait`.
- **Cost:** None.
