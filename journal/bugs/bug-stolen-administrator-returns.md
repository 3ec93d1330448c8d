# Open: an administrator that only an ordinary device revoked can return

- **Found by** a model that read the journal and the docs.
- **Symptom.** The stolen device admits a new key for another member.
- **Cause.** An ordinary device's revocation reaches only its own member.
- **Attempt.** Letting it reach every unlisted admission in `evaluateRevocations`. An ordinary device can then revoke other members, as in format 1, and the catalog's tests of that rule fail.
- **Test.** `TestAdministratorThatAnOrdinaryDeviceRevokedCannotReturn` is expected to fail.

## Why it has no fix

Ann's laptop is an administrator, and her phone is not. In history 1 the laptop admits Eve while the phone is off, is then lost, and the phone revokes it.
In history 2 a thief signs the same admission after the revocation, with the same timestamp. Every device has the same claims in both, and they arrive in the same order if Eve connects late.
History 1 needs Eve to stay, because no other device may be revoked, and history 2 needs her refused. Holding her until an administrator decides is a revocation:
any ordinary device could exclude everyone whom its administrator admitted, by listing none of them. `status` therefore names the administrator's command that ends the authority.

A backdated change has the same bytes as an honest offline change that arrives late, so `device revert --since` cannot tell them apart either.
A thief with the recovery key can sign whatever its owner can, so any statement that revoked that key could also be used against the owner.
