# Two revoked devices never showed their revocation

- **Found by** a model tester of membership.
- **Symptom.** Both linked to each other, the server refused them, and `status` had no warning.
- **Cause.** Any link cleared a refusal, and only an isolated device recorded one.
- **Fix.** A refusal names the refusing device, and lasts until that one accepts a link or is revoked, or a recovery statement or new admission arrives. A probe repeats each dial that the overlay had refused; the overlay's own error is not recorded, because it can predate a recovery. A refusal is unsigned, so it does not stop a linked device from revoking: a thief could use that.
- **Test.** `TestRevokedPairKnowsOfItsRevocationUntilARecovery`.
