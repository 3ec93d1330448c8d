# How far a revocation reaches

## Problem

A revocation excluded every admission by its target that it did not list. An ordinary device may revoke its own member's
administrator, so Ann's phone could remove everyone whom her laptop had admitted (M2). A property test that gives the ordinary
devices of one or two members 15 arbitrary claims each found this at seed 21 of 400.

## Options

All but the last were rejected by counterexample, not built.

| Option | Counterexample |
| --- | --- |
| The command lists other members' admissions by itself. | A modified client, or a claim that is already stored, does not. |
| An ordinary device cannot revoke an administrator. | The upgrade would readmit stolen laptops that their owners revoked from a phone. |
| The exclusion skips other members' admissions but continues below them. | Bob stays an administrator, yet every device that he admits for Ann is void, her replacement laptop included. |
| **Chosen:** the exclusion has the scope of its author, and ends at the first admission outside that scope. | |

The state is one byte for each admission, and the evaluation is still one pass with parents first. An administrator's scope is
evaluated as before, so the upgrade readmits nobody whom an administrator revoked. The cost is that a laptop which only a phone
revoked can still admit other members. `status` warns until an administrator repeats the revocation.

The list of devices that return is computed from the claims alone, by applying the old rule once more, so it needs no old index.

## Proofs

Five recoveries that each kept 5,000 admissions made a hello of 802,103 bytes, above its limit of 524,288 (M12). Sending only the
newest statements would strand a device that an older one reinstates. A larger hello would raise what a stranger can make a peer
buffer. A proof now has a random subset that fits. Verifiers already stored the statements of refused devices, so repeated dials
converge. The whole test, with three peers, 5,000 admissions and five recoveries, takes 0.6 to 0.9 s and 75 MB.

## Tests

| Fault | Test | On 60c0230 |
| --- | --- | --- |
| M2 | `TestOrdinaryDevicesNeverRemoveAnotherMember`, `TestOrdinaryRevocationReachesOnlyItsOwnMember`, `TestRevokedPhoneCannotEmptyTheMesh`, `TestOrdinaryDeviceCannotRevokeOtherMembersThroughAdministrator` | Seen failing |
| M2, the upgrade's list | `TestUpgradeListsDevicesThatReturn` | Not applicable; also checked on a directory that the released program wrote |
| M12, proof | `TestProofFitsInHelloAndDeliversEveryRecovery`, `TestHandshakesSucceedAfterManyLargeRecoveries` | Seen failing |
| M12, unbounded log | `TestServeRotatesLargeServiceLog` | Seen failing |
| Revocations not logged | `TestRevocationsAndRecoveriesAreLogged` | Seen failing |
