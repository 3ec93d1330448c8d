# Bug: folder-missing-drive-deleted-with-parent

**Found by.** A model tester of folders.

**Symptom.** Removing the empty parent of an unplugged drive deleted the drive's files everywhere.

**Cause.** `expandAbsence` did not stop at a mount point.

**Fix.** It holds that subtree for `folder confirm`.

**Tests.** `TestMissingDriveIsNotDeletedWithItsParent`.
