# A lost edit superseded a version that a restored disk never had

- Found by: the folder simulation, seed 81488.
- Symptom: A device was restored, edited a file that had been deleted elsewhere, and lost that claim. The repeated edit superseded its own version from before the restore. `history` had it.
- Cause: If the file was not listed, the ancestry of the edit included every later version of this device.
- Fix: It starts after the newest stored version.
- Test: `TestLostEditDoesNotSupersedeAnOwnVersionThatTheDiskNeverHad`.
- Seed 75830, from the same 20,000 histories, is [fixed too](bug-folder-old-copy-taken-for-move.md).
