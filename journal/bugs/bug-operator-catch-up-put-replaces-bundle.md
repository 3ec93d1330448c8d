# A put into a bundle while catching up replaced it

- Found by: a model tester of the operator's tools.
- Symptom: The library then had only the added files.
- Cause: Without a lookup, the bundle counted as absent.
- Fix: A put that adds to a bundle is refused unless the device has saved that bundle since it began to catch up.
- Test: `TestPutWhileCatchingUpSavesAndServesOnlyWholeBundles`.
