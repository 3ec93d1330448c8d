# A restore with tar reverted every device

- Found by: a model tester of the operator's tools. It is the same bug as [folder-rollback-from-tar](bug-folder-rollback-from-tar.md).
- Symptom: The old files were published without a hold.
- Cause: The guard compared mtimes to the nanosecond, and tar keeps seconds.
- Fix: An offline change is a sign of a restore if it has the bytes of an earlier version and its mtime is not new, at any precision. The other
  offline changes wait until such files are read.
- Test: `TestEachKindOfRestoreInPlaceIsHeld`.
