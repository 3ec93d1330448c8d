# `pool leave` dropped the project of a folder

- **Found by** a model tester of the archive.
- **Symptom:** The folder paused without notice.
- **Cause:** Pins and folders on a host write no subscription of their own.
- **Fix:** A leaving host follows each project in which it has a pin or a fetched file.
- **Test:** `TestLeavingHostGoesOnFollowingAProjectWithAPin`.
