# Bug: store-bad-sector-destroys-both-decisions

**Found by.** A model that read the code of the store.

**Symptom.** One bad sector destroys both copies of a decision that protects data, such as a pin or the end of an eviction. An index rebuild then forgets the decision.

**Cause.** `Policy.writeRecord` appends the two copies in one request, so they are adjacent in one pack.

**Fix.** None was attempted; the bug is open. Compaction would join separated copies again, so a fix has to change it too.

**Tests.** `TestProtectiveDecisionSurvivesOneBadSector`, which is expected to fail.
