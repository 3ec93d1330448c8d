# A rejoin omitted changes made before `device renew`

- **Found by** a model tester of membership.
- **Symptom.** `join` without `--yes` sent an overwrite that the device had made under its previous key.
- **Cause.** The preview selected only the claims of the current key.
- **Fix.** It selects those of every author that the issuer does not list as a member.
- **Test.** `TestRejoinListsCatalogChangesAndThoseOfOtherRevokedKeys`. `TestJoinReadmitsVoidedDeviceWithItsUnsentEdits` now also expects the file of the device's revoked issuer.
- **Cost.** The rejoin query has a list of devices in place of one.
