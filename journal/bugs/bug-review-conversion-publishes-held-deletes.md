# The conversion of a plain library published deletes that were held

- **Found by** a model, by reading the code.
- **Symptom.** One save bypassed the guard for mass deletes.
- **Cause.** The conversion reads the whole directory.
- **Fix.** It waits until the deletes below it have been passed or answered. After `confirm --restore` the files can return in a conflict directory.
- **Test.** `TestSaveOfAPlainLibraryDoesNotPublishItsHeldDeletes`.
