# On exFAT, an old copy was taken for the destination of a move

- Found by: the folder simulation, seed 75830.
- Symptom: After a loss of the state and a remote rename of a directory, a user deleted a file under its new path. The folder published a move back to the old path, by way of `NAME~pmHASH`.
- Cause: The folder wrote the file under its new path before it had read the old copy. Without inode numbers, an unrecorded file with the bytes and the mtime of a missing one counted as its rename.
- Fix: During a recovery, a file is no destination of a rename if no record had its size and mtime when the scan found it.
- Cost: One index lookup for each unrecorded file on such a disk during a recovery.
- Limit: If the scan finds the old copy only after the write, or the peer restarts before it has read it, the disk looks like a real move, and the file is kept.
- Test: `TestOldCopyIsNoDestinationOfAMoveAfterTheLossOfTheState`.
