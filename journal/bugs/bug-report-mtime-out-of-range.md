# An mtime outside 1678 to 2262 failed `put` and overflowed in folders

- **Found by** a model tester who tried public reports against other tools.
- **Symptom:** A file dated 1601 was refused by `put FILE`, and published as dated 2185 by a folder.
- **Cause:** The client sent the unclamped time, and folders converted it with an overflowing product.
- **Fix:** All use `units.ConvertToUnixNano`, which saturates.
- **Test:** `TestEveryRouteClampsAnMtimeBeyondTheRange`.
- **Cost:** None.
