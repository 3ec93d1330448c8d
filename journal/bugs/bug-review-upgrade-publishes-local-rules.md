# An upgrade published device-local ignore rules

- **Found by:** a model tester of the fixes to folders.
- **Symptom:** A `.pmeshignore` with `.*` was published at the upgrade, and its `*.mov` kept the clips of other devices from being sent.
- **Cause:** An earlier fix stopped patterns from excluding the rule file, also where one had kept it local.
- **Fix:** A state of format 2 keeps the previous meaning until its rule file is shared or removed.
- **Test:** `TestRuleFileThatAPatternExcludedInFormat2StaysLocal`.
- **Limit:** A new `folder add`, a lost state or an upgrade from format 1 publishes the file, unless it names itself.
