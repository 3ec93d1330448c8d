# A refused file deleted the files of the directory at its path

- **Found by** a model, by reading the code.
- **Symptom.** This needed a library that stays plain for its tags.
- **Cause.** They counted as absent from the saved tree.
- **Fix.** Such an import deletes nothing.
- **Test.** `TestRefusedFileDeletesNothingOfALibraryThatStaysPlain`.
