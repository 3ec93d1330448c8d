# A purged library stayed under a hidden name

- **Found by** a model tester that tried public reports against other tools.
- **Symptom.** The folder was `synced`.
- **Cause.** The removal stopped at a write-protected directory, and its error was discarded.
- **Fix.** The directories are made writable. A reserved directory that stays blocks the folder, and is tried again.
- **Test.** `TestBundleWithAWriteProtectedDirectoryIsRemoved`, `TestFormerVersionThatCannotBeRemovedIsReported`.
