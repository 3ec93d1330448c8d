# Bug: store-returned-pack-is-deleted

**Found by.** A model tester of the store.

**Symptom.** A pack that was put back after two starts was deleted, or the start failed.

**Cause.** Its sequence was reused, and any other generation of a sequence counted as left over from a compaction.

**Fix.** The manifest stores the highest sequence. Packs of one sequence coexist unless one is provably redundant. The same mistake hid the end of a truncated pack that returned whole, because its closed length stayed.

**Tests.** `TestPackMayReturnAfterSeveralStarts`, `TestTruncatedPackMayReturnWhole`.

**Cost.** Manifest version 3.
