# A copy of a peer directory published its keys

- **Found by** a model tester of membership.
- **Symptom.** `cp -a` of a peer directory into a synced folder gave every member `recovery.key`.
- **Cause.** A peer directory was recognized by `device.key`, so whatever was copied before that was published.
- **Fix.** `config.IsSecretFile` recognizes each secret file by name and format. Folders, bundles, `put`, `offload` and the page apply it. A folder checks when it reads a file, not when it lists it, so that a key which the project already has still follows a delete or a purge. At first such a file kept its folder `syncing` once the project had deleted its directory (`TestDeletedDirectoryIsKeptForASecretFile`).
- **Test.** `TestSecretFilesAreSkippedWhateverLiesBesideThem`, `TestBundleWithASecretFileIsHeld`, `TestPutAndOffloadSkipSecretFiles`, `TestDirectoryUploadSkipsAPeerDirectory`.
- **Cost.** Another program's file with such a name and format is skipped too, with a notice.
