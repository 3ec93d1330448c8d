# `member remove` left an administrator its authority

- **Found by** a model tester of the operator's tools.
- **Symptom.** A laptop that only its member's phone had revoked admitted an administrator after the member's removal.
- **Cause.** The removal selected only unrevoked devices.
- **Fix.** It also revokes the member's partly revoked administrators.
- **Test.** `TestMemberRemovalKeepsWhatTheMembersLaterDevicesDid`.
