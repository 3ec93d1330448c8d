# A foreign file under a verified name was safe to erase

- **Found by** a model tester of the web page.
- **Symptom:** After the clips of a verified card were moved away, the page called other files under their old names safe to erase.
- **Cause:** The verdict of a path matched the declared names, not the saved files.
- **Fix:** The peer matches by permanode and content, and needs an upload for each file. The page shows its reason; it said "Another upload has just started" for an uncovered file. It also knows the states `expired` and `empty`, on which it threw.
- **Test:** `TestForeignFileUnderAVerifiedNameIsUnsafe`, in Chromium.
- **Cost:** None.
