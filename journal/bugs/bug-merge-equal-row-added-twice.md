# A row that both members added appeared twice

- **Found by:** a model tester of merges.
- **Symptom:** Both appended one take, and one also sorted the table.
- **Cause:** Only the lines of the base were counted in the result.
- **Fix:** `checkAddedLines` refuses a result that has an added line more often than either side. The cost: two members who insert the same new line in distant places of a text get a conflict copy.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, cases "one row at two indexes" and "one paragraph at two indexes".
