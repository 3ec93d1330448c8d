# An upload changed a name and an mtime

- **Found by** a model tester of the web page.
- **Symptom:** The picker turned `back\slash.txt` into a directory, and an mtime of 0 was stored as 1677.
- **Cause:** Chromium replaces backslashes in `webkitRelativePath`, and reports the mtime 0 as its epoch, 1601.
- **Fix:** The last component comes from `File.name`, and that epoch is sent as 0.
- **Test:** `TestPickerKeepsABackslashAndAnMtimeOfZero`, in Chromium.
- **Cost:** The picker gives no other source for the name of a directory, so a backslash in one still splits it.
