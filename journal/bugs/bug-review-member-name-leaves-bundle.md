# On Windows a member's name could leave its bundle

- **Found by** a model, by reading the code. It has rank 1, because it could overwrite an unsynced file.
- **Symptom.** A reused member that was renamed to `..\x` would be linked or moved outside the bundle. This was not run on Windows; the test imitates its naming
  rules.
- **Cause.** Links and moves take whole paths, and no name was checked.
- **Fix.** A name that is invalid on Windows is refused before staging, unless a probe shows that the disk holds such names. A move no longer replaces an entry.
- **Test.** `TestReusedMemberGetsNoNameThatWindowsReadsAsAPath`.
