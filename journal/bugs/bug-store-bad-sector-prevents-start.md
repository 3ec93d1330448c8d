# Bug: store-bad-sector-prevents-start

**Found by.** A model tester of the store.

**Symptom.** A bad sector under a catalog claim made each start fail.

**Cause.** A read returned the I/O error and started no repair.

**Fix.** A read quarantines a record that stays unreadable while the drive responds. That became safe once a drop could be undone.

**Tests.** `TestBadSectorBlocksNoErasure`.

**Cost.** None.
