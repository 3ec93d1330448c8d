# A rule that excluded `.git` made an allowlist publish it

- **Found by:** a model tester of the changes to ignore rules.
- **Symptom:** With the rules `*`, `.git/`, `!*/` and `!*.mov`, the whole repository reached other members.
- **Cause:** A regression: any rule that named `.git` discarded the earlier rules, here `*`.
- **Fix:** Only a rule that includes the repository does that.
- **Test:** `TestExclusionOfARepositoryDoesNotEndAnAllowlist`.
