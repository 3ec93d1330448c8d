# A restore after a rename was not held

- Found by: a model tester of the operator's tools.
- Symptom: A draft superseded the final cut, and a renamed directory existed twice.
- Cause: The guard searched only the recorded file and the present occupants of the path.
- Fix: It searches every file that has had the path.
- Test: `TestEachKindOfRestoreInPlaceIsHeld`.
- Costs and attempts: A start that finds a changed file with an old mtime reads the location history of the project once.
