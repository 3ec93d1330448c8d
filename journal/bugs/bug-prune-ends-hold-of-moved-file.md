# A prune ended a follower's copy after a move onto a file

- **Found by** a model tester of the operator's tools.
- **Symptom:** After `mv take final` onto an existing file and a prune, the follower that wrote `take` stopped counting as a copy, and `reclaim --cache` freed it. So it did after `conflicts --keep` of two concurrent adds.
- **Cause:** `inheritHolds` looked only at the erased version's own permanode.
- **Fix:** `listHeirs` follows the claims that deleted or repeated the version to the files that they gave its tree. Restores and undeletes keep the permanode, and were right.
- **No bug:** A follower never counts as a copy of a bundle that its plain files were converted to, and the prune needs that bundle's copies. The hold of `fetch` ends with the move, not with the prune.
- **Tests:** `TestPruneKeepsAFollowersCopyWhoseBytesAnotherVersionHasTakenOver`, `TestPruneKeepsAFollowersCopyOfTheSideThatAResolutionKeeps`.
