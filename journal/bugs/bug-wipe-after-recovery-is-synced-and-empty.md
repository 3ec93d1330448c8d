# After a recovery, a wiped keeper was `synced` with an empty project

- **Found by** a model tester of recorded requests. It is a regression of the `revocations` file.
- **Symptom.** `wait` exited 0 and the files did not exist, while the other keeper was off.
- **Cause.** The file restores the thief's void revocations, but not their targets' admissions. "Admitted and no member" was read as revoked, so no device was left to wait for.
- **Fix.** `Catalog.IsRevoked` needs an admission that is not in force, a recovery against the device, or a revocation that is not void. All three places use it.
- **Test.** `TestWipedPeerAwaitsADeviceWhoseRevocationIsVoid`.
- **Cost.** None.
