# An allowlist published a whole repository

- **Found by:** a model tester of the fixes to folders.
- **Symptom:** With `*`, `!*/` and `!*.mov`, all of `.git` reached every member. So did a `.git` inside a bundle with `**/.git/**`.
- **Cause:** An earlier fix made bundles directories for the rules, so `!*/` included `.git`, inside which no rule applies.
- **Fix:** A repository is also ignored if the rules exclude its `HEAD`, unless a later rule names it.
- **Test:** `TestRulesThatExcludeTheFilesOfARepositoryIgnoreIt`. `TestAllowlistThatNamesARepositoryIncludesItWhole` guards the exception.
- **Cost:** A rule for a single file, such as `**/.git/config`, still has no effect in a repository.
