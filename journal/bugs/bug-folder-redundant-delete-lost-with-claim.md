# A delete that another device had published first was undone by a wipe

- Found by: the checker, in `folder-faults` seeds 201059 and 201118, and traced in five failed runs.
- Symptom: Two members removed one file. The first one's peer was restored and the second one's was wiped, and the file came back.
- Cause: The second delete needed no claim, so the folder did not remember it among the [changes to publish again](bug-known-wipe-undoes-unsent-renames-and-deletes.md).
  The guess that `revertLostChanges` ran too early was wrong for all five runs.
- Fix: The folder remembers such a delete too, and publishes it in a new incarnation unless the store has a delete of that entry.
- Regression, found by a model that tested this fix: a wipe also published a delete that had yielded to a move out of the folder. Only a delete of an unlisted entry is now remembered (`TestWipeDoesNotPublishADeleteThatYieldedToAMoveOutOfTheFolder`).
- Test: `TestDeleteThatAnotherDeviceHadPublishedFirstSurvivesTheLossOfThatClaim`.
