# A bundle that was saved while catching up could not be read

- Found by: a model tester of the operator's tools. It is the same bug as
  [history-catch-up-write-not-served](bug-history-catch-up-write-not-served.md).
- Symptom: `cat` of a member failed with `catching_up`.
- Cause: Only `not_found` led to the search for the enclosing bundle.
- Fix: `catching_up` does too.
- Test: `TestPutWhileCatchingUpSavesAndServesOnlyWholeBundles`.
- Costs and attempts: A plain directory is still not listed, because its other entries are unknown.
