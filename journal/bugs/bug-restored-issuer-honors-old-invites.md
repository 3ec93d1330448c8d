# A restored or paused issuer honored invites that it could not check

- **Found by** a model that read the journal and the code.
- **Symptom.** After a restore, a canceled invite worked again, and so did a used one while no other device was reachable.
- **Cause.** Only `invites.json` recorded a cancellation, and the issuer answered while its catalog was catching up or its links were paused.
- **Fix.** A cancellation is also a catalog claim. An issuer that is catching up accepts only the invites that it has created since its start, and a paused one none.
- **Test.** `TestRestoredIssuerAdmitsNobodyWithAnEarlierInviteThatWasCanceled`, `TestPausedIssuerAdmitsNobody`.
- **Cost.** An issuer that lost its store and reaches nobody needs to issue a new invite.
