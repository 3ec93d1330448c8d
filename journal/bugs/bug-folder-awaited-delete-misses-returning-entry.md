# The delete of a lost version was undone if that returned under another path

- Found by: a model tester of [the earlier fix](bug-folder-delete-forgotten-before-claim-returns.md).
- Symptom: A deleted file came back if its author had renamed its directory, which was lost too, or if a new file had taken its name, so that it returned as a conflict copy.
- Cause: The record came back in the directory that the folder had published again, so the entry looked moved, and a delete yields to a move. Conflict copies were skipped.
- Fix: The record comes back in the directory that lists the entry, and under its conflict name if it is exactly the deleted version. The fold still lets a real move of the file win.
- Tests: `TestDeleteAppliesToALostVersionThatReturnsInARenamedDirectory`, `TestDeleteAppliesToALostVersionThatReturnsAsAConflictCopy`, and the control `TestLostVersionThatWasMovedSurvivesItsDelete`.
