# `conflicts` omits a library that `folder add` has renamed (open)

- **Found by** the model that added the rename.
- **Symptom.** A directory that may be a partial copy of a plain library becomes `NAME.conflict-REF.EXT`. Both stay listed, but `conflicts` reports neither.
- **Cause.** That is its real name. At the library's name a bundle outranks a plain directory, whatever its time.
- **Attempt.** None was built. A listed conflict needs another rank in the fold, or a conversion of the project's directory, for which the device may lack the
  content.
- **Test.** `TestLibraryThatFolderAddRenamesIsAConflict`, which is expected to fail.
