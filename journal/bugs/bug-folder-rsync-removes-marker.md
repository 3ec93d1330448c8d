# rsync made a running folder look restored

- Found by: a model tester of folders.
- Symptom: After `rsync -aX` into the folder, a delete was undone and an edit became a conflict.
- Cause: It removed the marker, and an unmarked root counts as a backup.
- Fix: The marker is written again if the root is the same directory, by its inode and birth time or its unbroken watch.
- Test: `TestChangesThatComeWithTheRemovalOfTheMarkerArePublished`.
