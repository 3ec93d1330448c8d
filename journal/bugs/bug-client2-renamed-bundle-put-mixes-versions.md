# `put` of a renamed bundle kept its deleted members

- **Found by** a model tester of clients.
- **Symptom:** A bundle called `Cut.fcpbundle.old` got the members of two versions.
- **Cause:** Only patterns decided whether a directory is the whole bundle.
- **Fix:** It also is if a bundle with its name is listed at the destination.
- **Test:** `TestPutReplacesAListedBundleWithItsNameWithoutAPattern`.
