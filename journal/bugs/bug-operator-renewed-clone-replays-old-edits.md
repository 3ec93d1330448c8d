# A renewed clone published superseded edits

- Found by: a model tester of the operator's tools.
- Symptom: An old draft took the name, and a deleted file returned.
- Cause: The search for later claims used the new key.
- Fix: The state saves the device id, and another id starts a full recovery.
- Test: `TestUnpublishedChangesOfASnapshotAreNotPublishedTwice`.
- Costs and attempts: Edits that are unpublished at `device renew` become conflicts.
