# A backup without the footage deleted it everywhere

- Found by: a model tester of the operator's tools.
- Symptom: After a restore of the peer directory and the folder with their attributes, the excluded clips were published as deletes.
- Cause: Marker and state came from one backup, and no folder was told that the peer directory was a copy.
- Fix: The catch-up state has a copy id, which changes when the witness shows a copy. Each folder saves it, and starts a full recovery when it
  differs.
- Test: `TestDeviceThatIsRestoredWithItsMarkerPublishesNothing`.
- Costs and attempts: After a copy or a `chown -R` of the peer directory, edits that were unpublished become conflicts, and such deletes are undone.
  The incarnation was not used, because a wipe changes it too and leaves the records right.
