# A bundle that was saved while catching up could not be read

- Found by: a model tester of recorded requests. It is the same bug as
  [operator-catch-up-refuses-own-bundle](bug-operator-catch-up-refuses-own-bundle.md).
- Symptom: `cat` of a member failed with `catching_up`.
- Cause: Only `not_found` led to the search for the enclosing bundle.
- Fix: `catching_up` does too.
- Test: `TestPutWhileCatchingUpSavesAndServesOnlyWholeBundles`.
- Costs and attempts: A plain directory is still not listed, because its other entries are unknown.
