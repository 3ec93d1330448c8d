# A cancel promised versions that another purge covers

- **Found by** a model tester of the web page.
- **Symptom:** After a prune and a purge of one directory, the dialog of the prune promised to list the version again.
- **Cause:** Its text was fixed.
- **Fix:** The dialog states the condition, and it and the result name a purge in force whose path overlaps.
- **Test:** `TestCancelNamesAnotherPurgeThatCoversThePath`, in Chromium.
- **Cost:** Paths are compared, not versions, so a purge after a rename is not named.
