# An evicted file that was moved into a pinned directory was not fetched

- **Found by** a model tester of the archive.
- **Symptom:** `wait` returned.
- **Cause:** Only the `pin` command ended evictions.
- **Fix:** An eviction records whether the file was outside the pins. The watch ends such a one below a pin.
- **Test:** `TestMoveIntoAPinnedDirectoryEndsAnEviction`.
