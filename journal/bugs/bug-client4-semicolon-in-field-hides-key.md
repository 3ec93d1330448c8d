# A semicolon in each row of a table hid a repeated key

- **Found by:** a model tester of clients. 2ad0fa0 has it too.
- **Symptom:** Without a header, `A004,day;ext,good` and `A004,night;ext,bad` merged.
- **Cause:** If both characters are in each row, the delimiter is taken to be the semicolon.
- **Fix:** Such a table's keys are checked with both delimiters. After a model tester found false conflicts, `Wolf, Ida` and decimal commas do not count.
- **Unchanged:** A new row without a semicolon gives a conflict copy beside any edit, because the two sides then seem to have different delimiters. Parsing both alike could mix the rows of a table that was really converted.
- **Test:** "repeated key and a semicolon in each row" in `TestContradictoryChangesConflictInEverySpelling`.
