# A removed member returned with an old invite

- **Found by** a model tester of membership.
- **Symptom.** After `member remove bob`, Bob joined again with a remaining use of his first invite.
- **Cause.** The invite table did not depend on revocations.
- **Fix.** An issuer derives the cancellation from the catalog, so it holds on every issuer and across a crash. An invite ends once a device that it admitted is revoked, or its member has a removal that the issuer did not know when it created the invite. Ending invites when a member's last device is revoked was rejected: that cancels the invite for a stolen laptop's replacement.
- **Test.** `TestMemberRemovalCancelsTheMembersInvitesOnEveryIssuer`, `TestRevocationCancelsOnlyTheInviteThatAdmittedTheDevice`.
- **Cost.** A removal's revocations end with the member's name, which format 2 cannot read.
