# `put` failed if only a ctime changed

- **Found by** a model tester of the fixes to commands.
- **Symptom:** A new extended attribute on a file of over 64 MiB, or on a member of a bundle, gave "changed while it was read".
- **Cause:** No checksum of the sent bytes was kept, so each new ctime counted as a write.
- **Fix:** The sent bytes are hashed, and a new ctime causes a second read. A new ctime of a database or its sidecar file in a bundle still fails the put.
- **On the way:** The test failed in 2 of 20 runs, because the last check of a bundle also ran during the read-ahead, before its members were sent.
- **Test:** `TestNewCtimeFailsALargeUploadOrABundleOnlyIfSentBytesDiffer`.
- **Cost:** The ranges that `sendfile` sends are also read and hashed. This was not timed.
