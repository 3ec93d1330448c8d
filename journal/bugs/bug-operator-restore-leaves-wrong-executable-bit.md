# A recovered file kept a wrong executable bit

- Found by: a model tester of the operator's tools.
- Symptom: The folder was synced and differed from the project.
- Cause: The record of an adopted file stated the project's bit.
- Fix: It states the file's bit, so the project's is an incoming change.
- Test: `TestExecutableBitIsBroughtUpToDateAfterTheLossOfTheState`.
