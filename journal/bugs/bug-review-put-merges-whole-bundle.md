# `put` merged a whole bundle with its previous version

- **Found by** a model, by reading the code.
- **Symptom.** Deleted members stayed if the bundle was inside another one, or was named by a symlink.
- **Cause.** Only a bundle at the root of the import was replaced, and only the link's name was matched.
- **Fix.** Both replace the members.
- **Test.** `TestImportOfAWholeBundleInsideAnotherReplacesIt`, `TestPutOfASymlinkToABundleReplacesTheBundle`.
