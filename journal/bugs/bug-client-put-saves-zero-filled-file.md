# `put` saved zeros for a file that it reported as skipped

- **Found by** a model tester of clients.
- **Symptom:** A file that was rewritten during `put` of a tree got a version of zeros.
- **Cause:** It was large at its first open, so it was not loaded, and small at its second, so it was not revocable. Its failed content was padded all the same.
- **Fix:** Each open is followed by the same decision: a small member is loaded before its header is written.
- **Test:** `TestFileThatShrinksAndThenFailsIsNeverReadWhole`.
- **Cost:** None.
