# One confirm also deleted the files of a missing drive

- Found by: a model tester of clients.
- Symptom: The user meant only the removed members of a library.
- Cause: A decision answered three kinds of entry at once.
- Fix: It answers one kind, and a missing drive last.
- Test: `TestConfirmationOfRemovedMembersLeavesAMissingDriveAlone`.
