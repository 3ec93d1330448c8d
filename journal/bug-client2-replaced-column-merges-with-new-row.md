# A new row landed under a replaced column

- **Found by:** a model tester of clients. 2ad0fa0 has it too.
- **Symptom:** One member replaced the column `paid` by `vegan`, and another appended `eve,yes`. The merge said that eve is vegan.
- **Cause:** One row had `no` in both columns. `hasReplacedColumn` took any unchanged row as proof of a mere rename.
- **Fix:** `textmerge/replaced_column.go` pairs removed and added rows by their first field, or else their second. A renamed column with one overwritten value is replaced.
  Where the row of the name may be a title or data, most values must be overwritten, so that a few edits of a table without a header still merge.
- **Cost:** A rename together with a correction in that column gives a conflict copy. T28 was not measured again. Merges change, so the protocol is 4.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, the five cases of a replaced column with equal values. Two clean cases keep renames merging.
- **Open,** found by a model tester of this fix, with no time for an attempt (`replaced_column_test.go`): a digit anywhere in the header makes it count as possible data, so a column
  with at most half of its values replaced still merges. Only a numeric field should do that. And rows with one first field are paired in order, which is a regression: a deleted
  row beside an edited one gives a false conflict. They should be paired by their equal fields.
