# Bug: folder-rename-over-duplicate-loses-both

**Found by.** A model tester of folders.

**Symptom.** A rename over a file with equal bytes and a concurrent delete of that file left neither.

**Cause.** Only the source's delete was published.

**Fix.** A rename over a recorded file always publishes a version of it.

**Alternatives and limits.** A disk without inode numbers does not show such a rename.

**Tests.** `TestRenameOverAnEqualFileSurvivesADeleteOfThatFile`.
