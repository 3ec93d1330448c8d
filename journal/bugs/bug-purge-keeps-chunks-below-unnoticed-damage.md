# A purge kept a whole clip if it was the first to read a damaged node

- **Found by** a model tester of the operator's tools.
- **Symptom:** The device reported `deleted` with every chunk in its packs.
- **Cause:** The erasure checked for absent nodes before it read them, and the read dropped the damaged one.
- **Fix:** `walkNewBlobs` reads the nodes first, so the purge requests a sweep.
- **Test:** `TestPurgeErasesTheChunksBelowANodeWhoseDamageItIsTheFirstToFind`.
