# A pin that returned to its path fetched nothing

- **Found by** a model tester of the archive.
- **Symptom:** Its renamed directory was deleted.
- **Cause:** Only a location operation caused a walk.
- **Fix:** The watch walks whenever the resolved paths differ from those of its last walk.
- **Test:** `TestPinThatReturnsToItsPathHoldsAndFollowsTheNewEntry`.
