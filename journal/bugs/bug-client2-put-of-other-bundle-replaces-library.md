# A bundle of another kind replaced a library

- **Found by** a model tester of clients.
- **Symptom:** `put Notes.rtfd film/Cut.fcpbundle/` removed all clips of the library.
- **Cause:** Any local name with a bundle pattern counted as the whole bundle, in `get` too.
- **Fix:** If the remote name has a pattern, the local name needs the same one. Otherwise the files are added, as documented.
- **Test:** `TestBundleOfAnotherKindReplacesNoLibrary`.
