# One large conflict crashed every small keeper

- **Found by:** a model tester of other testers' leads.
- **Symptom:** A conflict in 10 million short lines crashed three keepers with 1 GiB, at every start.
- **Cause:** Memory grows with lines and edits, and only bytes were limited.
- **Fix:** A version with over 1,048,576 lines, or 65,536 fields in a row, is refused while it is parsed, and stays a conflict copy. `diff` has no such limit.
- **Test:** `TestUnmergeableContentIsAConflict` and `TestVersionsWithTooManyLinesStayAConflict`.
