# `member remove` passed its check offline

- **Found by** a model tester of the operator's tools.
- **Symptom:** A paused laptop revoked the only keeper without `--yes`.
- **Cause:** Its own copies satisfied the count of the files that it knew.
- **Fix:** A project is unchecked unless another subscriber has answered, or all others are being removed and the device has a link.
- **Test:** `TestOfflineDeviceCannotCheckAMemberRemoval`.
- **Cost:** Removing the only other device of a mesh after its loss needs `--yes`.
