# Bug: folder-move-between-folders-loses-tags

**Found by.** A model tester of folders.

**Symptom.** A file that was moved to another folder while the peer was stopped lost its tags.

**Cause.** The records of a folder were visible only after its first step.

**Fix.** They are visible once they are open, and are opened on demand for a folder that is paused or has not started.

**Alternatives and limits.** A restart after the delete was published, and before the file was read in its new folder, still loses them.

**Tests.** `TestFileThatMovesOutOfAFolderWhichHasNotStartedKeepsItsTags`.
