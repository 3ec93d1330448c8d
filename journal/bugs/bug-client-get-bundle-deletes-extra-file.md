# `get` deleted local files that a bundle lacked

- **Found by** a model tester of the clients.
- **Symptom.** The previous directory was removed if the bundle had a symlink or a directory at the path of a local file.
- **Cause.** A successful `Lstat` counted as "the bundle has this file". It follows symlinks in the parents and accepts a directory.
- **Fix.** Both trees are compared level by level, by kind. The inheritance of modes no longer follows symlinks either.
- **Test.** `TestPreviousBundleIsKeptForAFileThatNoMemberReplaces`.
