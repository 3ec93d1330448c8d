# A host with a pending purge took no third copies

- **Found by** a model tester of recorded requests.
- **Symptom:** A new file stayed at 2 of 3 copies until the last host's delay ended.
- **Cause:** The purged trees counted as demand, with takers that had erased them and so never acted. The demand did not fit, which limits the rank of all new copies.
- **Fix:** Purged trees are no demand, and no victims of a handoff, whose receivers would be idle too. The second part was only read.
- **Cost:** Once the mesh has a purge, a scan reads the versions of each short tree. A purged tree no longer gets its first copy before others get their third.
- **Test:** `TestHostTakesAThirdCopyWhileItHoldsPurgedVersionsThatTheOthersHaveErased`.
