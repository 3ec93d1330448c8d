# Readmitting a revoked device

## Problem

A device that was revoked by mistake needed a new directory, and its unsent edits stayed behind (M3). `device renew` reported success
on it. The first guess was that renew only had to read the store's catalog instead of the credentials. That is not enough: a device
that was offline never receives its revocation, because members refuse it before they send any claim.

## Knowing of the revocation

Sending the revocation with the refusal would give catalog claims to anyone who has a revoked key. The peer instead records that a
member refused it as revoked, until its next link. A lying member can only cause a warning and refused membership commands on a device
that has no link. `join` does not depend on that record: it asks the invite's issuer.

## Finding the unsent changes

The old key's claims stay valid, so the new key sends them like any others. They may be a thief's, so `join` lists them first. Only
the last option was built.

| Option | Verdict |
| --- | --- |
| The claims dated after the revocation | The device may not know that time, was perhaps offline before it, and a thief can backdate. |
| A stored time of the last sync | Existing directories lack it, and a push has no acknowledgment. |
| Join first, then reconcile without sending | Exact, but the preview would use the invite and admit a device. |
| **Ask the issuer which claims it has, 384 in a request** | Chosen. It needs no state, uses no clock and takes no use of the invite. |

It lists too much for a project that the issuer does not subscribe to. It lists too little only in that it cannot see folder edits
that no claim holds yet.

## Tests

| Fault | Test | On 60c0230 |
| --- | --- | --- |
| No readmission | `TestJoinReadmitsOnlyRevokedDevicesOfTheMesh` | Seen failing |
| Unsent edits of a voided device | `TestJoinReadmitsVoidedDeviceWithItsUnsentEdits`, `TestJoinListsUnsentChangesOfRevokedDevice` | Not run: they use new options |
| No preview | `TestRevokingOtherDevicesNeedsConfirmation` | Seen failing |
| Renew succeeds | `TestDeviceThatHasItsRevocationCannotRenew`; `TestDeviceRevokedWhileOfflineLearnsItAndCannotRenew` | Seen failing; not run |
| A revoked key is admitted | `TestIssuerRefusesKeyWhoseRevocationPrecedesItsAdmission` | Seen failing |
