# Bug: operator-rebuild-deletes-newer-pack

**Found by.** A model tester of the operator's tools.

**Symptom.** A restore from a mirror without `--delete` had two generations of a pack, and the start deleted the one with the later files.

**Cause.** The oldest generation was assumed to have all records of the newer ones.

**Fix.** A pack is removed only if the index records its replacement, or if a scan finds each of its records in the others.

Rejected: replaying every generation. The partial copy of an interrupted compaction would repeat old decisions after newer ones.

**Tests.** `TestOldCopyOfAPackDoesNotDisplaceItsNewerGeneration`.

**Cost.** A start after an interrupted compaction reads both packs.
