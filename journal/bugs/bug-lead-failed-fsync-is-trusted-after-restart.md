# Bug: lead-failed-fsync-is-trusted-after-restart

**Found by.** A model tester of others' leads.

**Symptom.** After a failed fsync and a restart, a repeated `put` exited 0 for bytes that never reached the disk.

**Cause.** Linux keeps the failed pages as clean, and the replay verified them from the page cache.

**Fix.** Replays read past the page cache, for both pack classes.

**Tests.** `TestReplayIndexesNoRecordThatOnlyThePageCacheHas`.

**Cost.** A rebuild gets no read-ahead from the system. The effect was not measured.
