# A prune took the source of a move while the other project was catching up

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** The keepers erased a file that had moved between two folders, although the pruning device subscribed to the destination.
- **Cause:** The search of the other projects took their local claims for complete.
- **Fix:** It syncs them first, and spares the deleted versions while one is catching up or has a gap.
- **Limit:** A project that is only offline counts as complete, or one absent laptop would stop all prunes of deleted files.
- **Test:** `TestPruneSparesDeletedFilesWhileAnotherProjectIsCatchingUp`.
