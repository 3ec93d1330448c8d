# Checking the recovery from a theft

## Problem

The tests of `recover` and `device revert` each covered one step. Nothing ran the manual's whole procedure on real processes, with
accomplices, wrong clocks and a device that returns late. Following it by hand showed a hole, and the first seed of the new workload
showed the same one: an accomplice that the recovering device had never heard of arrived with the late relay. It was revoked
correctly, but its overwrites were current and no conflict named them, since only a revert record made `conflicts` look at a device.

## Reporting accomplices

| Option | Verdict |
| --- | --- |
| Tell the operator to watch `device list` | The damage stays silent for anyone who does not. |
| Report every revoked device without a revert | It lists all the work of each retired laptop. |
| Report devices whose every admission is voided by a recovery against another device | Built. It needs no new claim. |

A device that a recovery excluded by mistake is reported too. Any revert record ends the report, so a revert from a time after its
last change accepts its files. The stolen device itself is not covered: what it dates before `--since` cannot be told from its owner's work.

## The workload

The thief revokes every scheduled peer but not the relay. That isolates the late damage without a partition of its own. Each file
has one honest writer and a unique base name, which the thief's moves keep, so the checker needs no model of the merge rules.
The schedule has no ordinary project, because a revert writes a record to every project, which the P7 rule would call unrequested.

## Revocations on a full disk

A peer whose disk other programs had filled kept its link to a revoked device, and would have served it. Letting catalog claims use
the ballast would let one member use it up, and would not help on a read-only disk. Refused catalog claims are now applied in memory, as
a proof's claims already were, and the catalog goes on requesting the others.

## TLS and clocks

The clock offset of the fault tests does not reach `crypto/x509`, and libp2p's verification has no clock option. Adding a check only so
that tests could shift it would test nothing. A peer now ignores the validity period, and a test presents a certificate that is valid at no time.

| Fault | Test | Seen failing before the fix |
| --- | --- | --- |
| A late accomplice is not reported | `TestChangesOfAnAccompliceThatArrivesAfterTheRevertAreReported`, `TestRecoveryUndoesATheft` | Yes |
| A full disk ignores a revocation | `TestRevocationsTakeEffectOnAFullDisk` | Yes |
| A failed write changes the list of open invites | `TestFailedWriteLeavesTheOpenInvitesUnchanged` | Yes |
| The certificate check reads the clock | `TestHandshakeAcceptsCertificateThatIsValidAtNoTime` | Yes |
