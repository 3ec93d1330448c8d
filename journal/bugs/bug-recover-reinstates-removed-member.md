# `recover` on a device that missed a removal reinstated that member

- **Found by** a model tester of recorded requests.
- **Symptom.** The device was off during `member remove` and was then revoked by the thief. After its `recover`, the removed member got new files, and nothing said so.
  The admissions and settings of copies that it had missed were voided too.
- **Cause.** A statement lists the claims that stay in force, and a refused device could not fetch those that it lacked.
- **Fix.** Before the preview and the statement, the device asks all that would be members afterwards for the stolen device's claims from before the theft. The recovery key
  signs the query, which takes the path of an invite. No stored claim and no rule of evaluation changes, so the protocol stays: an older peer answers with an error.
- **Tests.** peer/recovery_query_test.go and `TestRecoveryQueryNeedsTheKeyAndTransfersOnlyEarlierClaims`.
- **Cost.** `recover` takes up to 3 s more if a device is silent, and 8 s if all are. A refused device now also learns the thief's backdated claims, which the preview lists
  and the flags correct, as on a linked one.

## Open: no running device has the removal

The command warns unless it has synced, or a device that knows of its revocation has answered. At first any answer counted, and a model tester showed that the
removed device itself then suppressed the warning. In any case, `status` names the device once its revocation arrives. `TestRecoveryKeepsAnEarlierRevocationThatNoRunningDeviceHas` is expected to fail.

No rule over the present claims can fix that. In one history the owner writes a revocation before the theft, and in another the thief writes the same bytes with a clock that is set back.
Neither reaches the recovering device, so both end with the same set of claims. The first must keep the revocation, and the second must void it. These were considered and not built:

| Option | Why not |
| --- | --- |
| The statement carries the time, and keeps unlisted earlier revocations | The thief could revoke everyone with an early date, without a preview and, through any peer that lacks the recovery, at any later time. |
| A device attests that it had the revocation before the theft | The thief could do the same with any second key, such as the owner's phone or that of a removed member. An ordinary device would decide on other members. |
| Refuse a recovery that nobody answers | A server whose members are all behind NAT, and have revoked it, can reach none of them until it has recovered. They dial it afterwards. |
