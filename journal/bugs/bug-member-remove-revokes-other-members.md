# `member remove` revoked other members

- **Found by** a model tester of membership.
- **Symptom.** Ann's laptop invited Ann's server, which invited Carol. `member remove ann` revoked Carol without listing her.
- **Cause.** The laptop's revocation omitted every admission for Ann. An omitted admission ends with all its descendants, whatever the server's own revocation lists.
- **Fix.** A removal retains every known admission, except that of a key which stays another member's. It also revokes the member's administrators that only an ordinary device had revoked. `BuildMemberRemoval` evaluates all revocations together, and refuses if they reach anything else. Retaining only the admissions of the named devices is not enough: a device that was revoked earlier can be in the chain too.
- **Test.** `TestMemberRemovalKeepsWhatTheMembersLaterDevicesDid`, `TestMemberRemovalThatWouldReachAnotherMemberIsRefused`.
- **Cost.** None. Stored revocations keep their meaning, so devices that an earlier removal reached need `join`.
