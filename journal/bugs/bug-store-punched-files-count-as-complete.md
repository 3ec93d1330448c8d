# Bug: store-punched-files-count-as-complete

**Found by.** A model tester of the store.

**Symptom.** After `evict` on a full disk and a restart, files whose bytes were holes counted as complete.

**Cause.** Holes were punched although the flush of their drops had failed.

**Fix.** Without a flush, an empty marker file precedes the holes, and the next start verifies the marked packs.

**Tests.** `TestPunchedBlobsStayAbsentWithoutAFlush`.

**Cost.** That start scans all locations.
