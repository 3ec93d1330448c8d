# A PUT of one member reverted acknowledged writes to others

- **Found by** a model tester of the clients.
- **Symptom.** They remained only in a conflict copy.
- **Cause.** If the member had changed, the edit was applied to the old manifest.
- **Fix.** It is always applied to the listed one, which stays as the conflict copy. A delete leaves what has changed since its base, as for files.
- **Test.** `TestChangeOfAMemberOnAnOlderBaseRevertsNoOtherMember`.
