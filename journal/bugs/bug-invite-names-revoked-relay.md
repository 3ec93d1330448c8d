# An invite named a revoked relay

- **Found by** a model tester of recorded requests.
- **Symptom.** A joining device could send its sealed request to the revoked device, which could make the join fail.
- **Cause.** The address record keeps a lost relay until another one replaces it, and invites copied the record.
- **Fix.** Invites omit relays that are no members. The record may still name one, but `dialRelayed` skips it.
- **Test.** `TestInviteOmitsARevokedRelay`.
- **Cost.** None.
