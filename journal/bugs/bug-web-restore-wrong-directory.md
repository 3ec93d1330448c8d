# Restore brought back an older entry of the same name

- **Found by** a model tester of the web page.
- **Symptom:** After a directory was created and deleted twice, Restore returned the older one in 5 of 8 tries.
- **Cause:** The row of a deleted name had the lowest permanode of its directories, or that of the file that was written last. The page restores by permanode.
- **Fix:** `listDeletedItems` orders by deletion, as `restore` does.
- **Test:** `TestRestoreSelectsTheLastDeletedEntryOfAName`, in Chromium.
- **Cost:** None.
