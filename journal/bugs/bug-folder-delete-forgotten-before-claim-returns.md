# A delete was undone by a second loss, or by the return of the lost version

- Found by: a model that read the code for `folder-faults` seed 301040. That the run had either cause is an inference from its faults.
- Symptom: A file that had been deleted in a folder came back.
- Cause: The folder checked its [remembered changes](bug-known-wipe-undoes-unsent-renames-and-deletes.md) once in each incarnation and then forgot all of them: those whose claims
  a neighbor had, which could be lost again, and the deletes of versions that had not returned yet. It also forgot a new delete of such a version.
- Fix: It keeps the first kind. It awaits the others, also across restarts, and publishes the delete when the entry is listed again.
- Limits: A version that was deleted as a conflict copy, or returns merged with another entry, stays. [Two further cases](bug-folder-awaited-delete-misses-returning-entry.md) are fixed. A move is not awaited. A lost directory that the folder had published again returns empty.
- A model that tested this fix found that the files of such a directory returned with it. Their deletes now apply in the directory that lists them
  (`TestDeleteOfADirectoryThatWasPublishedAgainAppliesToItsReturningFiles`).
- Tests: `TestDeleteSurvivesTheSecondLossOfItsClaim`, `TestDeleteAppliesToALostVersionThatReturns`.
