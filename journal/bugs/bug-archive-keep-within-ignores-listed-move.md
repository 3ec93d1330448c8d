# A prune took a file that was deleted a second ago

- **Found by** a model tester of the archive.
- **Symptom:** The file had survived an earlier delete through a concurrent rename.
- **Cause:** Its age counted from that first, lost delete.
- **Fix:** The delete of a move that listed the version ends it too.
- **On the way:** Counting every delete of a move would keep versions that an overwrite ended long ago, because an overwrite leaves the move in its register.
- **Test:** `TestAgeOfAVersionThatAMoveListedCountsFromTheLastDelete`.
