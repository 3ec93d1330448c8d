# A follower forgot the damage to its written and fetched files

- **Found by** a model tester of the store.
- It is the same bug as [bug-archive-verify-ignores-follower-copies.md](bug-archive-verify-ignores-follower-copies.md).
- **Test:** `TestFollowerReportsAndFetchesItsDamagedCopies`, `TestFollowerDoesNotFetchWhatItWroteBeforeADrop`.
