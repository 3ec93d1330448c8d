# On exFAT, a directory waited for its own record after a crash

- Found by: the folder simulation, seed 116716.
- Symptom: The folder stayed `syncing` for good.
- Cause: It had renamed a directory just before the crash, and too few of its children were unchanged to recognize it. A subdirectory was recognized. The old record waited for the move
  of that subdirectory, which waited for a record of its new parent, which waited for the end of the old record.
- Fix: In that case the directory takes the project's entry at once, as it would after the old record had ended.
- Test: `TestUnrecognizedDirectoryDoesNotWaitForItsOwnRecord`.
