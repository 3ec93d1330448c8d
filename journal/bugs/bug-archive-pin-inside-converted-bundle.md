# A pin inside a converted directory held nothing

- **Found by** a model tester of the archive.
- **Symptom:** It stayed listed, and the cache freed its files.
- **Cause:** The bundle was above the pinned path.
- **Fix:** The pin moves to the bundle.
- **Test:** `TestPinInsideAConvertedDirectoryHoldsTheBundle`.
- **Cost:** The whole bundle is fetched.
