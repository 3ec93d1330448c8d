# A purge or a revert removed the clips of a repeated `offload`

- **Found by** a model tester of the fixes to commands.
- **Symptom:** After "safe to erase", a concurrent purge, or a revert of the first uploader, removed the clips.
- **Cause:** The confirmation of an unchanged file was a repeat of the old version, as for a rename.
- **Fix:** It has the rank of its own claim, so a purge covers it only by name. A later rename does not supersede it, a revert keeps the version that it repeats, and the first purge spares its bytes.
- **On the way:** A repeat in `content` was rejected, because it would be a conflict copy beside a concurrent edit.
- **Test:** `TestConcurrentUploadOfStoredFilesSurvivesUntilItIsPurgedToo`, `TestRevertKeepsAVersionThatAnotherDeviceUploadedAgain`, `TestStoredFilesAreAdoptedByRef`.
- **Cost:** Purges and reverts read the moves of each file.
