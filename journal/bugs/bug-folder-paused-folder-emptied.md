# Bug: folder-paused-folder-emptied

**Found by.** A model tester of folders.

**Symptom.** A folder that had paused for its deleted directory was emptied when another directory got that path.

**Cause.** `resolveBinding` took any directory at the last path.

**Fix.** It takes one only if a recorded entry is listed there. `folder add` of such a folder reports the pause.

**Tests.** `TestPausedFolderDoesNotFollowAnotherDirectoryAtItsPath`.
