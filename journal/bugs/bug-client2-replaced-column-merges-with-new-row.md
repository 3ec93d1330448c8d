# A new row landed under a replaced column

- **Found by:** a model tester of clients. 2ad0fa0 has it too.
- **Symptom:** One member replaced the column `paid` by `vegan`, and another appended `eve,yes`. The merge said that eve is vegan.
- **Cause:** One row had `no` in both columns. `hasReplacedColumn` took any unchanged row as proof of a mere rename.
- **Fix:** `textmerge/replaced_column.go` pairs removed and added rows by their first field, or else their second. A renamed column with one overwritten value is replaced.
  Where the row of the name may be a title or data, most values must be overwritten, so that a few edits of a table without a header still merge.
- **Cost:** A rename together with a correction in that column gives a conflict copy. T28 was not measured again. Merges change, so the protocol is 4.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, the five cases of a replaced column with equal values. Two clean cases keep renames merging.
- **Two follow-ups,** found by a model tester of this fix. A digit anywhere in the header made it count as possible data; now only a digit in its first field does. The first idea,
  that any numeric field marks data, would have kept merging `name,2025` to `name,2026`. The cost is a conflict copy for a table without a header and with words in its first column, if one side edits
  a column in the first row and in another. And rows with one first field were paired in order, so a deleted row beside an edited one gave a false conflict; they are now paired by their longest common leading fields, up to three.
  The protocol is 5. Tests: "replaced column beside a name with a digit", "replaced column of a year", "renamed column and rows with one first field".
- **No fix seemed possible** below a title with as many values as the header, if at most half of the column's values change: the same bytes are a table whose header is that title, with two edited rows, which must merge.
  [Most of it was fixed later](bug-replaced-column-below-wide-title.md).
- **A regression of the longer keys,** found by a model tester of that fix: with the replaced column in the key, values that were exchanged within one first field looked unchanged. A renamed column
  now extends no key. Test: "replaced second column and a repeated first field".
- **No fix possible** for the conflict copy in a table of names and numbers without a header (`TestEditsOfDifferentRowsMergeWithoutAHeader`): `camera,1200` to `camera,1300` has the form of `name,2025` to `name,2026`.
  Merging unless the other side has added a row would still put its edit under the new year, so both versions are kept.
