# Open: `recover` on a device that missed a removal reinstates that member

- **Found by** a model tester of recorded requests.
- **Symptom.** The device was off during `member remove` and was then revoked by the thief. After its `recover`, the removed member got new files, and nothing said so.
- **Cause.** A statement lists the revocations that stay in force, and a refused device cannot fetch those that it lacks.
- **Partial fix.** The preview and the result warn if no member was linked. After the statement, the command syncs with the member that had refused the device, and names each
  member whose earlier revocation arrives then. That takes up to 6 s more.
- **Tests.** `TestRecoveryNamesTheDevicesWhoseEarlierRevocationsItDidNotKnow`. `TestRecoveryKeepsAnEarlierRevocationThatItDidNotKnow` is expected to fail.

## Why the revocation is not kept

The unseen removal has the same bytes as a revocation that the thief backdated. Keeping or repeating unseen ones lets a thief revoke every device with an early date, without a preview and,
through an accomplice, at any later time. Refusing to recover without a link fails in the documented case, in which the thief has revoked everyone and no two devices link.
Untried: a request that lets the holder of the recovery key read the catalog of a member that refuses its device. It would cover the case in which such a member is running.
