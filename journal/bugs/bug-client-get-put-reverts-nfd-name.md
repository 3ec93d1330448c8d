# `get` and `put` reverted an edit of a file with an NFD name

- **Found by** a model tester of clients.
- **Symptom:** `get` wrote a second file beside the old one, and `put` then saved the old one.
- **Cause:** `get` looked up only the NFC name, and `put` saved the first of two equal names.
- **Fix:** `get` reuses a local name that is equal in NFC, and `put` saves neither of two.
- **Test:** `TestGetReplacesNamesInAnotherUnicodeFormAndPutSkipsAmbiguousOnes`.
- **Cost:** `get` lists each directory that it writes to once more.
