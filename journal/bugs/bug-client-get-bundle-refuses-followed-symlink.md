# `get BUNDLE LINK/` failed

- **Found by** a model tester of the clients.
- **Symptom.** It refused the symlink after the download.
- **Cause.** The slash was dropped from the path.
- **Fix.** The destination is resolved first.
- **Test.** `TestBundleReplacesTheTargetOfAFollowedSymlink`.
