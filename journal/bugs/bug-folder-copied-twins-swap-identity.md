# A copy to a disk without birth times published moves

- Found by: a model tester of clients, by reading.
- Symptom: Frames with equal sizes and mtimes that got each other's inode numbers caused claims that nobody made.
- Cause: `hasIdentity` accepts a birth time of zero.
- Fix: If the name's own record has that size and mtime too, the bytes decide. That reads up to 256 MiB within a step.
- Test: `TestCopyToADiskWithoutBirthTimesMovesNoFrame`.
