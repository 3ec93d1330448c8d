# Two peers synced one directory

- Found by: a model tester of clients, as a lead.
- Symptom: After a second peer's `folder add`, both went on syncing the directory, or one paused with "the drive is missing".
- Cause: Each took the other's marker for the work of `rsync -X`, and wrote its own again.
- Fix: The new marker has a digest of the displaced folder's id and the inode. That folder pauses and says why. A refusal would also hit copies and reinstalls, and a lock would block unmounting.
- Test: `TestSecondPeerTakesOverADirectory`.
