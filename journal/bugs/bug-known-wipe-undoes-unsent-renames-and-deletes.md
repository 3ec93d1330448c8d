# A wipe undid unsent renames and deletes

- Found by: a model tester of the first round.
- Symptom: Files that had been deleted or renamed in an offline folder came back after its store was wiped.
- Cause: Only the lost claims recorded those changes.
- Fix: The state remembers the records from before its last 65,536 deletes and moves. In a new incarnation, once reconciled, it brings back those
  whose claims are absent, so the scan publishes the changes again.
- Test: `TestWipedDeletesAndMovesArePublishedAgain`.
- Costs and attempts: The first attempt did not wait for a neighbor, and seed 3308 of the simulation published a move twice. A move whose claim is
  only on an unreachable device is still repeated. The resolution of a conflict is not.
