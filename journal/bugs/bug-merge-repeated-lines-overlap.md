# Among repeated lines, an edit landed on another line

- **Found by:** a model tester of merges.
- **Symptom:** Two members filled in the first of five lines `TBD`. The merge had both names, one a day late.
- **Cause:** The diff matched the remaining equal lines in order, so two replacements became an insertion and a block.
- **Fix:** The same as for [renumbered headings](bug-merge-renumbering-moves-edit.md). Two members who fill in different lines of one run now get a conflict copy too.
- **Test:** `TestContradictoryChangesConflictInEverySpelling`, case "one of several placeholders".
