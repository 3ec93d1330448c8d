# A prune freed the last copy of an evicted, equal file

- **Found by** a model tester of the archive.
- **Symptom:** The file was current and readable until the prune of its deleted duplicate.
- **Cause:** An erasure marked the missing versions, but not the deferred ones.
- **Fix:** `markUnresolved` decides for all collections. Without a confirmation it keeps what is stored of every unerased version.
- **On the way:** Evictions cannot keep those too, or two equal evicted files would keep each other's bytes.
- **Test:** `TestErasureKeepsTheStoredBytesOfAnEvictedEqualFile`.
- **Cost:** An erasure reads the rows of all evicted versions.
