# An empty mount point was filled

- Found by: a model tester of folders.
- Symptom: After a folder had moved to a drive at the same path, a start without the drive wrote all files to the system disk.
- Cause: The directory below the mount still had a marker with the folder's id.
- Fix: The id in the marker gets a new suffix whenever another directory becomes the root.
- Test: `TestFormerRootBelowAMountPointIsNotFilled`.
