# The undo of a revert deleted files that a purge had hidden from it

- **Found by** the model that ran the testers' random reverts with new seeds (1 of about 370 rounds).
- **Symptom.** One bad device purges a file, and another reverts the file's author. After the reverts of both, in that order, the file is in no listing, and `conflicts` is empty.
- **Cause.** The first revert cancels the purge, and applies the bad record, which is still in force, to the versions that return. The second voids that record, and undoes such a repeat.
  But `listRemainingDiscards` took the repeat for a member's resolution, so the version that it had superseded stayed discarded, and with it the earlier one. A tombstone that the first revert wrote for a new file was not undone at all.
- **Fix.** `findObsoleteRepeats` also finds the tombstones that name a reinstated version, and what it finds discards nothing.
- **Test.** `TestUndoOfARevertRestoresTheVersionsThatAPurgeHidFromIt`.
