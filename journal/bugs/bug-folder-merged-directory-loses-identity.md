# A directory stayed behind when its permanode left a merge

- Found by: seed 31855 of the folder simulation.
- Symptom: A directory is moved to another's name, and concurrently elsewhere. The local directory kept the other's permanode, and its children were moved one by one.
- Cause: Its record took the least permanode of the merge, so the result depended on the order of two hashes.
- Fix: A record keeps its permanode while that is a member.
- Test: `TestDirectoryFollowsItsPermanodeOutOfAMerge`.
