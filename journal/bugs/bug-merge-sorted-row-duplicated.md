# Two changes of a sorted row gave two rows

- **Found by:** a model tester of merges.
- **Symptom:** Two members gave a scene different dates and sorted. The merge had the scene on both days.
- **Cause:** Both diffs deleted the row, which counted as one change, and a moved line was recognized only if it was unchanged.
- **Fix:** `textmerge/revision.go` searches the lines that a side added for one that resembles the deleted line. It compares trigrams, because a row can change at both ends. The search is bounded, and past the bound the result is a conflict.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, cases "two changes of a sorted row" and "change and deletion of a sorted row".
