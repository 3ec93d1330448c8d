# Drop-frame timecodes made a CSV parse with semicolons

- **Found by:** a model tester of merges.
- **Symptom:** Two different rows with one key merged.
- **Cause:** Each line had a comma and a semicolon, and a tie goes against the comma.
- **Fix:** The semicolon of a timecode beside a comma is not counted. A table without a header that has another semicolon in each of its first 50 rows still parses with semicolons, as a table with decimal commas must.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, case "drop-frame timecodes".
