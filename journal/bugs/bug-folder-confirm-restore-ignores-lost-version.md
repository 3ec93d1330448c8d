# confirm --restore did nothing for a lost version

- Found by: a model tester of folders.
- Symptom: It exited with 0, and the folder stayed blocked.
- Cause: Both decisions were accepted, but only one had an effect.
- Fix: The command is refused, because the file is the only copy.
- Test: `TestVersionThatEveryStoreHasLostIsPublishedOnConfirmation`.
