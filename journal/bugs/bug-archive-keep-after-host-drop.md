# A host that kept a project again fetched none of its earlier files

- **Found by** a model tester of the archive.
- **Symptom:** It was `synced` with 1 of 10.
- **Cause:** A drop on a host recorded only evictions, which no later subscription ended.
- **Fix:** A new decision marks that drop and ends its pins.
- **Test:** `TestKeepAfterADropOnAHostFetchesTheEarlierFiles`.
