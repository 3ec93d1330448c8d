# Bug: client-other-card-replaces-inner-volume

**Found by.** A model tester of clients.

**Symptom.** A second read-only card overwrote and deleted the first one's files.

**Cause.** A volume without a marker was recognized by names and sizes.

**Fix.** The mtimes must match too, in any time zone.

**Tests.** `TestOtherReadOnlyCardWithEqualNamesAndSizesIsNotTheRecordedOne`.
