# An older store was not noticed after an accept

- Found by: a model tester of recorded requests.
- Symptom: The peer served the older version with no gap.
- Cause: The accept had emptied the record of last claims.
- Fix: The newest stored claim is recorded at an accept, and at a start with an empty record.
- Test: `TestRestoreOfAnOlderStoreAfterAnAcceptCatchesUp`.
