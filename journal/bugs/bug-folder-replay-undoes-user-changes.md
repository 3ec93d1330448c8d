# A folder undid offline changes after a command on its device

- Found by: a model tester of folders.
- Symptom: After `put` or `mv`, a file that was copied in while the peer was stopped was deleted, and a rename was undone.
- Cause: Any claim of the device after the folder's last write counted as proof that the folder's state was a backup.
- Fix: Each claim of a folder has a `folder` operation with its id and a sequence number. Only such a claim that the state has not seen starts a
  replay.
- Test: `TestOfflineChangesThatRepeatCommandsOfTheDeviceArePublished`.
- Costs and attempts: Each claim of a folder has one more operation, with a value of 16 bytes. Recording the last observed claim was rejected, because
  commands also run while a folder is paused.
