# Bug: store-bad-sector-blocks-compaction

**Found by.** A model tester of the store.

**Symptom.** One bad sector made each `evict` and `reclaim` fail.

**Cause.** Compaction read dead records too, and stopped at its first error.

**Fix.** It reads around bad sectors and continues with other packs. A pack with an unreadable record that is still needed stays, and its unused content is erased in place.

**Tests.** `TestBadSectorBlocksNoErasure`, `TestCompactionKeepsAnUnreadableDecision`.

**Cost.** Each compaction scans such a pack again.
