# `put` of a bundle emptied a plain directory of a library

- **Found by** a model tester of the clients.
- **Symptom.** `put Titles.fcpxmld film/Cut.fcpbundle/Event/` deleted the members below `Event`.
- **Cause.** An import of a whole bundle replaced any inner path.
- **Fix.** It replaces an inner path only if that has the name of a bundle. A listed bundle whose name matches no pattern is still replaced by any bundle, because nothing records its kind.
- **Cost.** None.
- **Test.** `TestPutOfABundleDeletesNothingInAPlainDirectoryOfALibrary`.
