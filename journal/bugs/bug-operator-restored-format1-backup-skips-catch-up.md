# A restored backup of format 1 did not catch up

- Found by: a model tester of the operator's tools.
- Symptom: The peer served a version that it had replaced itself.
- Cause: Format 1 has no witness.
- Fix: The directory counts as a copy if three of its files have change times well after their mtimes.
- Test: `TestCopyOfAFormat1DirectoryCatchesUp`.
- Costs and attempts: A copy of format 1 that has new mtimes is still not noticed.
