# Below a title row, values landed under the wrong columns

- **Found by:** a model tester of merges.
- **Symptom:** One member swapped two columns and another appended a row. The merge kept the row in the old order.
- **Cause:** The first non-blank line was taken for the header.
- **Fix:** `textmerge/table.go`. The header is the first of the widest leading rows. Rows whose values were permuted show moved columns without any header. A replaced column and a new field count are found below titles too. Refusing every permuted row was rejected, because moving a mark from "open" to "done" is an ordinary edit.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, the four cases from "swapped columns below a title" on.
