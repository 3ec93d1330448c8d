# Paging skipped a conflict copy

- **Found by** a model tester of clients.
- **Symptom:** An unchanged copy was on no page after an earlier one was deleted.
- **Cause:** The cursor held an index among the copies.
- **Fix:** It holds the rank and permanode of the next copy.
- **Test:** `TestCursorSurvivesTheResolutionOfAnEarlierCopy`.
- **Cost:** A page that starts among the copies of a name reads the earlier ones again.
