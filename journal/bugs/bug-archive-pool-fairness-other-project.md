# A host of another project turned off "first copies first"

- **Found by** a model tester of the archive.
- **Symptom:** 20 files got three copies, and 30 none.
- **Cause:** All room counted against all demand.
- **Fix:** Room counts only for the projects that a host takes, and for one copy of each tree.
- **Test:** `TestRoomForAnotherProjectDoesNotPermitSecondCopies`.
