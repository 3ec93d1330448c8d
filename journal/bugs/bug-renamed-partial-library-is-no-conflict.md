# `conflicts` omitted a library that `folder add` has renamed

- **Found by** the model that added the rename.
- **Symptom.** A directory that may be a partial copy of a plain library becomes `NAME.conflict-REF.EXT`. Both stay listed, but `conflicts` reported neither.
- **Cause.** That is its real name, so the fold has no candidate. At the library's name a bundle would outrank the plain directory, whatever its time.
- **Fix.** When a folder publishes a new bundle whose name is derived from that of a plain directory beside it, the claim also sets the attribute `partial-copy`. `conflicts` finds these
  in the index of attributes, and reports the kind `partial_copy` while both names are listed. The fold is unchanged, and the folder keeps no state for it, so a crash after the rename loses nothing.
- **Rejected.** A conflict copy proper needs another rank in the fold, or a conversion of the project's directory, for which the device may lack the content.
- **Limit.** A library that an earlier release renamed has no attribute.
- **Test.** `TestLibraryThatFolderAddRenamesIsAConflict`.
