# `fetch` held nothing on a former keeper

- **Found by** a model tester of the archive.
- **Symptom:** The cache freed the file.
- **Cause:** A version had one hold, either required or pinned.
- **Fix:** The two are independent bits, and `unpin` clears only one.
- **Test:** `TestFetchHoldsAFileOfAFormerKeeper`.
