# Bug: folder-half-written-rules-applied

**Found by.** A model tester of folders.

**Symptom.** A file that the old and the new rules exclude was published while the rules were rewritten.

**Cause.** Any non-empty prefix of the file was applied at once.

**Fix.** An entry is ignored if any current version of the rule file excludes it: the one on the disk, or one that the project lists (engine/rule_file.go). Earlier texts also apply until the file is closed and unchanged.

**Alternatives and limits.** The first version forgot a text that was rewritten within its own debounce interval.

**Tests.** `TestRulesStayWhileAProgramRewritesThem`.
