# `join` replaced the key of a member

- **Found by** a model tester of the operator's tools.
- **Symptom.** With an invite from a device that had not heard of it, `join` gave an administrator's directory a new identity.
- **Cause.** The rejoin took an unknown device for a revoked one.
- **Fix.** It asks about the device's whole chain of admissions, and proceeds only if the nearest device that the issuer knows is revoked.
- **Test.** `TestJoinKeepsAMemberThatTheIssuerHasNotHeardOf`.
