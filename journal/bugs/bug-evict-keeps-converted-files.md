# `evict` of a converted bundle kept its chunks

- **Found by** a model tester that read the code.
- **Symptom:** The members stayed on the disk.
- **Cause:** The deleted plain files share the chunks, and were not selected.
- **Fix:** They count as earlier versions of the bundle, as for a purge.
- **Test:** `TestEvictionOfAConvertedBundleFreesItsFormerFiles`.
