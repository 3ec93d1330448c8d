# Bug: store-no-free-inode-blocks-evict

**Found by.** A model tester of the store.

**Symptom.** Without a free inode, `evict` freed nothing and the ballast stayed.

**Cause.** Ballast was released only by free bytes.

**Fix.** A start and a compaction create probe files and release ballast until that succeeds. A compaction that still meets a full disk punches holes and tries again.

**Tests.** `TestCompactFreesADiskWithoutFreeInode`.

**Cost.** Five temporary files for each compaction.
