# `..` after a symlink led to the wrong directory

- **Found by** a model tester of clients.
- **Symptom:** In a symlinked working directory, `put ../day1` saved another directory, and `get` replaced an unrelated bundle.
- **Cause:** `filepath.Abs` and `filepath.Join` remove `..` lexically, and the former starts from `$PWD`.
- **Fix:** `resolveLocalPath` resolves each local path of the command line, `--dir` too, up to its last `..`. Later code never sees one.
- **Rejected:** Resolving the whole path, because `get` and `put` must see whether its last component is a symlink.
- **Test:** `TestParentOfASymlinkIsThatOfItsTarget`.
- **Cost:** Messages show such a path in its absolute form.
