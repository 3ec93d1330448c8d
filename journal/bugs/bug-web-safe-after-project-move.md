# An unfinished upload lost its warning in another project

- **Found by** a model tester of the web page.
- **Symptom:** A directory with a verified card and a partly uploaded one from another project was safe to erase.
- **Cause:** Only the records of the same project were matched.
- **Fix:** The peer follows the directories of a record through moves between projects.
- **Test:** `TestUnfinishedUploadStaysUnsafeInAnotherProject`, in Chromium.
- **Cost:** None.
