# The pin of a conflict copy fetched the other side

- **Found by** a model tester of the archive.
- **Symptom:** `wait` returned, and the copy was unreadable offline.
- **Cause:** The walk visited only the primary entry of a pinned file.
- **Fix:** It walks the fold by real names, with all listed versions. `unpin` finds a pin by its permanode too.
- **Test:** `TestPinOfAConflictCopyHoldsBothSides`.
