# A read-only peer forgot the cancellation of an invite

- **Found by** a model tester of membership.
- **Symptom.** `invite --cancel` exited with 0 on a read-only disk, and the invite worked after the next start.
- **Cause.** The invite table of a read-only peer is in its scratch directory.
- **Fix.** Such a peer refuses to create or cancel an invite.
- **Test.** `TestReadOnlyPeerRefusesToChangeItsInvites`.
