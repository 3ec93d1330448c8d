# A merge separates rows from a heading that has several values

- **Found by** a model tester that reviewed [the fix for regrouped rows](bug-client4-merge-regroups-rows.md).
- **Symptom.** In a table of four columns, one device appends `Day 2,Tue,pier,` and a scene, and another `Day 3,Wed,inn,` and a scene. The merge lists both headings and then both scenes, without a conflict.
  So does `Day2,Tue,` in a table of three. No row is lost, and both versions stay in the history. The build before that fix gives the same result.
- **Cause.** `isHeading` takes such a row for a scene with an empty note, such as `Pickup,beach,1,` or `A12,beach,`.
- **Failed fix.** An earlier version took both forms for headings, and those scenes then gave false conflicts.
- **Second failed fix.** Taking every partly filled row above a fuller one for a heading gave false conflicts for `A004,,` among clips and `Di,,` in a crew list.
- **Fix.** A row is a heading if all rows of its shape, in all three versions, precede a fuller row whose first field has another form. `Catering,` above `lunch,9` stays open: it has the form of `Di,,`.
- **Test.** `TestRowsStayUnderHeadingsThatLookLikePartlyFilledRows`.
