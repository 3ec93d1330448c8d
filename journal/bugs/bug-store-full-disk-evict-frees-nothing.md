# Bug: store-full-disk-evict-frees-nothing

**Found by.** A model tester of the store.

**Symptom.** On a full disk, `evict` of 10,000 small files used up the ballast and freed nothing.

**Cause.** A small record contains no whole sector, and the decisions and index rows grow with the files.

**Fix.** Adjacent dead records are joined under one header and share a hole. A large eviction proceeds in pages. The first attempt still failed, because background flushes of the index took the released ballast and the first holes; they now wait while ballast is missing and space is short.

With 13,000 files of 1,000 bytes and a quarter of the ballast, the final flush of the index still did not fit, and `evict` reported that not all space was freed.

**Tests.** `TestCompactFreesSmallRecordsOnAFullDisk`, `TestEvictionWhoseDecisionsExceedTheBallastFreesAFullDisk`.

**Cost.** The decisions of the first pages are written twice.

**Unexplained.** The second test failed once under load, and no log of that was found. It then passed 33 of 33 runs on a loaded machine.
