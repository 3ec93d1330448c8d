# On exFAT, twins in subdirectories made one directory pass for another

- Found by: the folder simulation, seed 109661.
- Symptom: After offline moves, an untouched file was published as an edit of another file with its name, size and mtime.
- Cause: Such twins are no evidence against the directory that has the name already, but only direct children were checked for them.
- Fix: If the sampled children are all directories, their samples are checked too.
- Test: `TestNestedTwinsDoNotIdentifyADirectory`.
- Open, from the same sweep (`TestHistoriesOfOpenBugs`): in seed 101098, a user moves a directory to an ignored name in the instant in which the folder installs a file in it.
  The file is written again at its path, and the moved one becomes a second copy when the rule ends. No fix was tried.
