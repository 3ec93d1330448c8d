# chmod published a held restore

- Found by: a model tester of folders. It is the same bug as [operator-chmod-releases-held-restore](bug-operator-chmod-releases-held-restore.md).
- Symptom: `chmod -R` ended the hold, and the old files reached all devices.
- Cause: Any event made an entry a live change.
- Fix: An offline change stays one while the hold lasts or is being decided, and a change of attributes never makes it live.
- Test: `TestEachKindOfRestoreInPlaceIsHeld`.
- Costs and attempts: An edit of a held file is held too.
