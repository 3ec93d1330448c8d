# A conversion to a bundle dropped concurrent changes

- **Found by** a model tester of merges.
- **Symptom:** A tag, an attribute or a delete of the library vanished unreported.
- **Cause:** They stayed on the deleted directory and its files, which nothing examined.
- **Fix:** Metadata is `lost_metadata`, whose `--keep` changes the bundle. A second delete of a converted file is a `lost_delete` of the bundle.
- **On the way:** `--keep` applies only the delete of the whole library. A member has to be deleted again.
- **Test:** `TestTagOfAConvertedDirectoryIsReported`, `TestDeleteThatAConversionOverridesIsReported`.
- **Cost:** The fold's index is rebuilt once.
