# A merge dropped quotes that were added in a TSV

- **Found by:** a model tester of other testers' leads.
- **Symptom:** One member quoted a cell and another changed that row. The quotes vanished.
- **Cause:** Quoting was normalized for tabs too, where quotes can be literal.
- **Fix:** Rows with tabs are compared as written. The cost: a program that requotes every row of a TSV now conflicts with any concurrent edit of a row.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, case "quotes between tabs".
