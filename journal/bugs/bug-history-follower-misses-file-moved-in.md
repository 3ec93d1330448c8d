# A follower never fetched a pinned version that another claim listed

- **Found by** a model tester that checked recorded requests.
- It is the same bug as [bug-history-follower-never-fetches-relisted-version.md](bug-history-follower-never-fetches-relisted-version.md).
- **Test:** `TestPinFetchesAVersionThatAnotherClaimLists`.
