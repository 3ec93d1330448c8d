# Open: an administrator that only an ordinary device revoked can return

- **Found by** a model that read the journal and the docs.
- **Symptom.** The stolen device admits a new key for another member.
- **Cause.** An ordinary device's revocation reaches only its own member.
- **Fix.** None is possible without a trusted order of claims. The new admission cannot be told from an honest earlier one that the revocation omits, so voiding it would let any ordinary device revoke other members. Backdated changes evade `device revert --since` for the same reason. `status` names the administrator's command that ends the authority, and `member remove` now does too.
- **Test.** `TestAdministratorThatAnOrdinaryDeviceRevokedCannotReturn` is expected to fail.
