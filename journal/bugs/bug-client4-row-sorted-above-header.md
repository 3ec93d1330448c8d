# A merge put a new row above a concurrently added header

- **Found by:** a model tester of clients. 2ad0fa0 has it too.
- **Symptom:** `Ana,554` was sorted above `Name,Phone`.
- **Cause:** Any two insertions at one index of a table were ordered by their text.
- **Fix:** Different insertions at one index above the first row with several values conflict, unless each starts with a field that has a digit. Rows that are added to an empty file still merge.
- **Test:** "new header and new first row" in `TestContradictoryChangesConflictInEverySpelling`.
