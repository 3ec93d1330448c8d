# chmod published a held restore

- Found by: a model tester of the operator's tools. It is the same bug as
  [folder-rollback-hold-ended-by-chmod](bug-folder-rollback-hold-ended-by-chmod.md).
- Symptom: `chmod -R` ended the hold, and the old files reached all devices.
- Cause: Any event made an entry a live change.
- Fix: An offline change stays one while the hold lasts or is being decided, and a change of attributes never makes it live.
- Test: `TestEachKindOfRestoreInPlaceIsHeld`.
- Costs and attempts: An edit of a held file is held too.
