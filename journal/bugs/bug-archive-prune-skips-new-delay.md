# A prune erased a version seconds after it was current

- **Found by** a model tester of the archive.
- **Symptom:** A late rename listed it, and an overwrite followed, both within the delay.
- **Cause:** The spared versions were compared only at the start and the end of the delay.
- **Fix:** The delay restarts when the moves of its versions, or the claims that end those, have changed. That also holds if both arrive together.
- **Test:** `TestPruneStartsANewDelayForAVersionThatWasListedMeanwhile`.
- **Cost:** A late move restarts the delay of the whole prune. `purge-delays` has version 3.
