# A restore published purged and pruned versions

- Found by: a model tester of the operator's tools.
- Symptom: A withdrawn file was back on every device.
- Cause: The guard searched only the listed history.
- Fix: It also compares with purged and pruned contents.
- Test: `TestRestoredCopyOfAPurgedFileIsHeld`.
