# `member remove` canceled purges and settings

- **Found by** a model tester of membership.
- **Symptom.** A file that Ann's second device had purged was readable again after `member remove ann`, and the project's copies fell from 5 to 3.
- **Cause.** That of [the revoked members](bug-member-remove-revokes-other-members.md): the second device's admission was omitted, which ends its authority.
- **Fix.** The same. `device revoke --recursive`, `--since` and `recover` end authorities on purpose, so they now evaluate purges and settings in their preview and name each change. The retained settings are bounded, because about 33,000 of them made a revocation exceed the claim size.
- **Test.** `TestMemberRemovalKeepsWhatTheMembersLaterDevicesDid`, `TestEffectListsPurgesAndSettingsOfFurtherAdministrators`, `TestMembershipCommandsListTheirSideEffects`, `TestCopySettingsCannotPreventARevocation`.
