# A prune ended a follower's copy of a current file

- Found by: a model tester of the operator's tools.
- Symptom: after a touch and a prune, `reclaim --cache` freed files that the follower had written or fetched.
- Cause: the hold belonged to the replaced version, and its erasure ended it.
- Fix: `inheritHolds` first records the hold for the listed versions of that file with the same tree, and a fetched origin counts as a copy. Cost: one decision record for each page and class. Not covered: bytes that went to another permanode, in a move onto a file or a conversion to a bundle.
- Test: `TestPruneKeepsAFollowersCopyOfACurrentVersionWithEqualBytes`.
