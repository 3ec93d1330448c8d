# A pinned directory looked complete

- **Found by** a model tester of the web page.
- **Symptom:** A directory that was pinned offline, or evicted below a pin, showed only "Pinned".
- **Cause:** The entry of a directory is always complete.
- **Fix:** Its row and its details count its incomplete files, with `GET /v1/subtrees`.
- **Test:** `TestPinnedDirectoryShowsItsMissingFiles`, in Chromium.
- **Cost:** Each visible pinned directory is walked at most every 5 s, one at a time.
