# A restore in place published the files that arrived after the backup

- Found by: a model tester of the operator's tools.
- Symptom: Old versions took the name on all devices, and a deleted file returned.
- Cause: Marker and state came from one backup, so the unrecorded files counted as new.
- Fix: The catch-up state has a copy id, which changes when the witness shows a copy. Each folder saves it, and starts a full recovery when it
  differs.
- Test: `TestDeviceThatIsRestoredWithItsMarkerPublishesNothing`.
