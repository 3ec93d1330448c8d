# On a follower, `offload` mixed two cards before it failed

- **Found by** a model tester of clients.
- **Symptom:** Clips of the second card were saved in the first card's directory.
- **Cause:** A listed file that was not on the device was compared only by the import, after earlier batches had been committed.
- **Fix:** Those files are imported first, in a request of their own.
- **Test:** `TestFollowerRefusesAnotherCardBeforeAnyWrite`.
- **Cost:** None.
