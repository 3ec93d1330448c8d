# A rejoin sent revocations that it had not listed

- **Found by** a model tester of membership.
- **Symptom.** A revoked laptop had revoked Carol offline. `join` listed nothing, and Carol was revoked everywhere after the start.
- **Cause.** The preview read only the subscribed projects, not the catalog.
- **Fix.** It also lists unsent admissions, revocations, purges, cancels and settings, and needs `--yes` for them.
- **Test.** `TestRejoinListsCatalogChangesAndThoseOfOtherRevokedKeys`.
