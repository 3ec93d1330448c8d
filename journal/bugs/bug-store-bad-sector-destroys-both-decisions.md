# One bad sector destroyed both copies of a decision

- **Found by** a model that read the code.
- **Symptom:** An index rebuild then forgot a pin or the end of an eviction.
- **Cause:** `writeRecord` appended the two copies next to each other.
- **Fix:** A decision of 4,096 bytes without an effect lies between them. Compaction copies all decisions in order, so it keeps them apart.
- **Test:** `TestProtectiveDecisionSurvivesOneBadSector`.
- **Cost:** 4 KiB for each record that protects data, which is never freed. One record has up to 4,096 versions. Earlier records stay adjacent.
