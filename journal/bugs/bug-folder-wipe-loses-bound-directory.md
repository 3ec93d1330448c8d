# A wipe paused a new folder for good

- Found by: a model tester of folders. It is the same bug as [history-wipe-pauses-new-folder](bug-history-wipe-pauses-new-folder.md) and
  [operator-wipe-pauses-folder-of-unsent-directory](bug-operator-wipe-pauses-folder-of-unsent-directory.md).
- Symptom: The folder said that its remote directory was deleted, and never published its files again.
- Cause: A directory of which the store has no claim was taken for a deleted one.
- Fix: After an exchange with a ready neighbor, the folder creates it again.
- Test: `TestRemoteDirectoryWhoseClaimWasWipedIsCreatedAgain`.
