# An evicted file that a move listed was `arriving` for good

- **Found by** a model tester that checked recorded requests.
- **Symptom:** A folder never got it.
- **Cause:** A released tree has no row for its moves.
- **Fix:** `FindIncomplete` uses the rows of the moved file's versions.
- **Test:** `TestEvictedFileThatAMoveListsIsEvicted`.
- **Cost:** That case reads the claim.
