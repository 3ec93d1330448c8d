# Bug: client-substitute-escapes-ignore-rule

**Found by.** A model tester of clients.

**Symptom.** Ignored entries with Latin-1 names were published.

**Cause.** The rules saw only the substitute, whose hash splits a suffix.

**Fix.** They apply to the local path too.

**Tests.** `TestRulesMatchTheLocalFormOfANameThatIsNotUTF8`.
