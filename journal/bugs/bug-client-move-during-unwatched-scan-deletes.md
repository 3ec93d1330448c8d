# Bug: client-move-during-unwatched-scan-deletes

**Found by.** A model tester of clients.

**Symptom.** Without watches, a file that was moved during a scan was deleted and lost its tags.

**Cause.** A scan was taken for a snapshot.

**Fix.** Without all watches, or if no event showed it, an absence is final only after a further scan.

**Tests.** `TestMoveThatAnUnwatchedScanMissesIsNoDelete`.

**Cost.** That scan.
