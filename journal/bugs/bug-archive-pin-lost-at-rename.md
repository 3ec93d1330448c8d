# A pin did not follow a rename

- **Found by** a model tester of the archive.
- **Symptom:** An earlier directory of that name had been pinned and deleted.
- **Cause:** The pin kept the deleted permanode.
- **Fix:** `pin` and the watch bind it to the new entry.
- **Test:** `TestPinThatReturnsToItsPathHoldsAndFollowsTheNewEntry`.
