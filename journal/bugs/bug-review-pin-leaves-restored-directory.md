# A restored directory lost its pin

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** A pinned directory was deleted, another had its path and was renamed, and the first was restored. Its files were unreadable offline.
- **Cause:** To follow the renames of the second directory, the pin replaced its permanode and forgot the first.
- **Fix:** A pin keeps its permanode, and records a substitute that counts only while that is deleted.
- **Test:** `TestPinReturnsToItsRestoredDirectory`.
- **Cost:** A pin record can have 32 more bytes. A pin holds one entry, so the substitute becomes cached at the restore.
