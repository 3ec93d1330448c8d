# Bug: store-transient-eio-loses-intact-files

**Found by.** A model tester of the store.

**Symptom.** EIO during one `verify` made 5 intact clips unreadable, and `reclaim` then deleted their packs.

**Cause.** A failed read deleted the location, and compaction takes a record without a location for garbage.

**Fix.** A failed read moves the location to a quarantine table. Compaction keeps such records, and each start, scrub, compaction and a timer index them again if they read intact. If the drive as a whole does not respond, nothing is dropped. Bytes that a replay skipped are kept in the pack row in the same way.

Rejected: indexing every intact record of a suspect pack again, which would bring purged blobs back.

**Tests.** `TestTransientReadFailureLosesNoRecord`, `TestRecordsThatAReplayCouldNotReadSurviveCompaction`, `TestRecordThatReadsIntactAgainCompletesItsFile`.

**Cost.** An unrepaired record is read again hourly.
