# Hosts never copied a file that was moved onto another

- **Found by** a model tester of the archive.
- **Symptom:** Its author ran and had the bytes, but `copies` said 0.
- **Cause:** The search for a source asked about one version, and the author held the bytes as another.
- **Fix:** A source is any device with the complete tree. A required version also counts, as a pinned copy, for the versions that took their bytes from it.
- **Test:** `TestHostsFindASourceThatHoldsTheTreeAsAnotherVersion`, `TestAuthorCountsButDoesNotConfirmAfterItsFileIsMovedOntoAnother`.
- **Cost:** A query about a cached version reads that file's history.
