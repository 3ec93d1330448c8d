# A future clock turned the replay guard off

- Found by: a model tester of public reports against other tools.
- Symptom: A later restore reverted the other members.
- Cause: The last write time was a maximum, and no claim was later.
- Fix: Claims are ordered by the folder's sequence number, and the time of the last session follows a clock that is set back.
- Test: `TestUnpublishedChangesOfASnapshotAreNotPublishedTwice`.
