# Bug: merge-keep-drops-third-edit

**Found by.** A model that worked on merges.

**Symptom.** Two of three concurrent edits merge, and one stays a conflict copy. `conflicts --keep` of that copy also drops the edit that overlaps with neither. The history has it.

**Cause.** Keeping a copy supersedes the whole merged version, with all its inputs.

**Fix.** None was attempted; the bug is open. A fix has to merge the kept copy with the inputs that do not overlap with it.

**Tests.** `TestKeepBesideAPartialMergeRetainsTheThirdEdit`, which is expected to fail.
