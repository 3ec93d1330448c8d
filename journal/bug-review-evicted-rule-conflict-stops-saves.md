# Bug: review-evicted-rule-conflict-stops-saves

**Found by.** A model tester of the fixes.

**Symptom.** An offline folder saved nothing after the eviction of a conflict copy of its rule file.

**Cause.** The fix that applies all versions of the rules read them only from the store.

**Fix.** A version that the store lacks is read from its unchanged file.

**Tests.** `TestEvictedConflictCopyOfTheRulesIsReadFromTheDisk`.
