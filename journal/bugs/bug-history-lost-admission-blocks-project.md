# A lost admission kept a retired device's files from new subscribers

- **Found by** a model tester of recorded requests.
- **Symptom.** After bit rot in the only copy of an admission, a new keeper never caught up.
- **Cause.** A claim is accepted only if its author was admitted, and nothing could restate an admission.
- **Fix.** An administrator's revocation also makes a device's claims valid, which gives no new power, since it could admit the key. `status` names a subscriber whose admission is lost, and `device revoke` accepts its id.
- **Test.** `TestAdministratorsRevocationStandsInForALostAdmission`.
