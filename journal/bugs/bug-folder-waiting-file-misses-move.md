# A file that waited for a claim or for content did not follow a move

- Found by: `folder-faults`, seed 402008. That the run had this cause is an inference from its history; the simulation gives the same final state.
- Symptom: Two folders kept a lost version at its old path, while the others had that file at the new one.
- Cause: The move waited for the file that had its destination. The planner returned only the wait for the version, so nothing planned the move again before the next full scan.
- Fix: The wait for a lost version or for content also ends with that of the move.
- Tests: `TestLostVersionFollowsAMoveOnceItsDestinationIsFree`, `TestFileFollowsAMoveWhileItsNextVersionIsIncomplete`.
