# `get` of a nested bundle merged it with the local one

- **Found by** a model tester of clients.
- **Symptom:** The local bundle had members of two versions.
- **Cause:** The export marked no directory inside a bundle as one.
- **Fix:** It marks each directory with the name of a bundle.
- **Test:** `TestGetOfANestedBundleReplacesTheLocalOne`.
