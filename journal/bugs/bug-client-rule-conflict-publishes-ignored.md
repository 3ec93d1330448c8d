# Bug: client-rule-conflict-publishes-ignored

**Found by.** A model tester of clients.

**Symptom.** Two members appended rules, and the files of the losing rule were published.

**Cause.** Only the version with the real name was read.

**Fix.** An entry is ignored if any current version of the rule file excludes it: the one on the disk, or one that the project lists (engine/rule_file.go).

**Alternatives and limits.** A revert or a restore of the rule file counts as a deliberate removal of its rules.

**Tests.** `TestRulesOfAConflictCopyApply`.
