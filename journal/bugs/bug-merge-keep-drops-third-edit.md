# Bug: merge-keep-drops-third-edit

**Found by.** A model that worked on merges.

**Symptom.** Two of three concurrent edits merge, and one stays a conflict copy. `conflicts --keep` of that copy also drops the edit that overlaps with neither. The history has it.

**Cause.** Keeping a copy supersedes the whole merged version, with all its inputs.

**Fix.** The keep first repeats each input that merges with the copy. All its claims have one write time, so, as in a revert, none discards what another repeats.
It then records their merge. After a crash between the claims, the old merge is computed again.

**Tests.** `TestKeepBesideAPartialMergeRetainsTheThirdEdit`, `TestKeepRetainsAThirdEditOnlyIfTheNameMerges`. The oracle of
`TestRandomEditsAndMergesLoseAndUndoNothing` counted the third edit as discarded; it now requires that the retained inputs survive.

**Cost.** The keep needs the bytes of the inputs and their bases, and changes nothing without them.
