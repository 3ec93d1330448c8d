# A backup with older ignore rules was published

- Found by: a model tester of folders.
- Symptom: The restore was not held.
- Cause: The change of the rules started a recovery, which turned the guard off.
- Fix: The guard skips only the entries that a recovery identifies or doubts.
- Test: `TestEachKindOfRestoreInPlaceIsHeld`.
