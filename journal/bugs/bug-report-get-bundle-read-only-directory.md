# `get` reported a library as skipped that it had replaced

- **Found by** a model tester that tried public reports against other tools.
- **Symptom.** The old one stayed half deleted.
- **Cause.** Its removal failed in a write-protected directory, after the exchange.
- **Fix.** The directories are made writable, and a removal that still fails is a notice.
- **Test.** `TestBundleWithAWriteProtectedDirectoryIsReplaced`.
