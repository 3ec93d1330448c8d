# Bug: folder-deleted-ignore-file-stays-in-force

**Found by.** A model tester of folders.

**Symptom.** Rules with `.*` stayed in force after their file was deleted, and that edit was never sent.

**Cause.** The pattern ignored the rule file, whose record then stayed, and the debounce waited for that record.

**Fix.** Only a rule that names the file ignores it, and the debounce of an absence ends after 200 ms.

**Tests.** `TestRuleFileIsSyncedAlthoughAPatternMatchesIt`.

**Cost.** A rule file with `*` or `.*` now reaches the other members.
