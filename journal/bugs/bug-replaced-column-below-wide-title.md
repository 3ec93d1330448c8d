# A new row landed under a replaced column below a wide title

- **Found by:** the model that fixed [replaced columns](bug-client2-replaced-column-merges-with-new-row.md), which judged that there was no fix. Another model checked that.
- **Symptom:** Below the title `crew,may`, one member replaced the column `paid` by `vegan`, and another appended `d,yes`. They merged if at most half of the values differed.
  The check found a worse case: with a digit anywhere in the header, as in `day 1`, they merged even if all values differed.
- **Cause:** A title with as many values as the header is taken for the header. Later rows could have names only if they had no digit.
- **Fix:** `textmerge/wide_title.go` tests the four rows after it. The bytes are ambiguous, but not equally likely: two unrelated columns agree in many rows only if they have numbers or
  a few repeated values, and a name is then unlike those values. Such a name with one overwritten value gives a conflict copy. Other columns still need most values overwritten.
  Commit aecc008 is right for a table without a title. Below a wide one, the renamed column was still part of the key that pairs rows, so the rows are now paired again.
- **Measured:** Of 2,000 random replaced columns below wide titles, 1,223 merged before, and none does now.
- **Cost:** Of 20,000 random edits of one to four fields in one column of a table with words as keys, each beside an appended row, 109 gave a conflict copy with the first version of the rule,
  and a model tester found three common tables of that kind. Now a row with a plain number is no header, the overwritten value must be a repeated one or a mark, and an unchanged unique number shows
  that the column stayed. None of the 20,000 conflicts any more. A change of a unique word in the first rows, together with one of a frequent value below it, still does.
  A table with a digit in each first field is not affected. Stored merges stay valid, because a record has its result.
- **Tests:** `TestReplacedColumnConflictsBelowAnyTitle`, `TestPartlyReplacedColumnConflictsBelowATitleAsWideAsTheHeader`, and the cases with a wide title in `merge_test.go`.
- **No fix possible** if the name below such a title is a number (`TestReplacedColumnWithANumberAsNameConflictsBelowAWideTitle`). `name,2025` to `name,2026` has the form of
  an update of all prices in an ordinary table, which must merge. The opposite case, a table of words and numbers without a header, was checked too: merging it would merge
  "replaced column of a year", so it stays a conflict copy.

## The check of repeated keys is not a bug

One repeated first field in either side turns that check off for all rows. Two new rows with one first field then both stay, as a log of scenes and takes needs. The manual promises a conflict only
for a column that would stop being unique. Two changes of one row conflict without that check, also if both sides moved the row: see "two changes of a moved row and a first column that repeats".
