# A wiped move yielded to a concurrent delete

- Found by: a model tester, who saw that a directory's delete listed no conflict after a wipe. A comparison in the simulation then showed the loss of a moved file.
- Symptom: A file was moved in an offline folder whose store was then wiped, and deleted elsewhere. It left every folder without a conflict; only `history` had it. Without the wipe the move wins.
- Cause: `revertLostChanges` skipped every change of an entry that the project no longer lists, which is right only for deletes.
- Fix: Such a move becomes a local change again.
- Cost: If a member deleted the file after its move, and both claims are lost, the two are published again as concurrent changes in either order. The file then stays, with a conflict.
- Test: `TestMoveBesideADeleteHasOneOutcomeWhetherOrNotAClaimWasWiped`.
