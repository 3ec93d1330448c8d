# A follower was `synced` with damaged pinned files

- **Found by** a model tester of the store.
- It is the same bug as [bug-archive-wait-ignores-damaged-pin.md](bug-archive-wait-ignores-damaged-pin.md).
- **Test:** `TestFollowerReportsAndFetchesItsDamagedCopies`.
