# Bug: operator-verify-passes-with-lost-claim

**Found by.** A model tester of the operator's tools.

**Symptom.** After a restart, `verify` exited 0 although a damaged claim had not returned.

**Cause.** The count came from memory.

**Fix.** It comes from the gaps of the catalog and the projects.

**Tests.** `TestAcceptedLossOfAClaimEndsItsEffects`.

**Cost.** With a gap, `verify` waits for its whole `--wait`.
