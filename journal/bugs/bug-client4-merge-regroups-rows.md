# A merge moved a table's new rows out of their group, or dropped one

- **Found by:** a model tester of clients. 2ad0fa0 has it too.
- **Symptom:** Two members each appended a heading row with its scenes, and all scenes ended under the second heading. In a shot list with the scene only in each group's first row,
  two new groups that both had `,B,close-up` got that row once.
- **Cause:** Rows that both sides add at one index are ordered and deduplicated one by one, as if they were independent.
- **Fix:** `textmerge/row_groups.go` requires each inserted row in the result, with the heading and the inherited first field that its author saw. Otherwise the versions conflict.
- **Same mistake:** A row that was appended to a group which the other side had deleted joined the group before it. The same check finds that.
- **Rejected:** Ordering whole groups. The order of rows would then depend on what looks like a heading in each partial merge.
- **The first version** took each row with one value for a heading, at any distance. Two model testers found false conflicts beside unfilled rows such as `A002,,`, and missed groups: headings with a date,
  two levels, two columns, and merged cells in a later column. Now only the rows since the last one that stayed in its position count, and a heading's first field must be unlike those of the full rows.
- **The second version** missed headings among words after one unfilled row, and took scene `A12` with an empty note for one. A model tester found both. Two inserted groups now suffice as evidence.
- **No fix possible** if only one side adds the first heading to a table with words as keys: the same bytes are an item without a cost (`TestRowsStayUnderHeadingsThatLookLikeUnfilledRows`).
- **Cost:** A new row with an empty first field conflicts with the delete of the row above it. A heading that fills every column, or that looks like an unfilled row, is not recognized.
- **Tests:** The cases with "leave its group" in `TestContradictoryChangesConflictInEverySpelling`. `TestAppendedGroupsOfRowsConflictOrStayWhole`, `TestOrdinaryEditsThatResembleHeadingsOrHeadersMerge`.
