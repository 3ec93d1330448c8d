# Bug: review-moved-ignored-files-published-later

**Found by.** A model tester of the fixes.

**Symptom.** An ignored file in a remotely renamed directory was published after a new `folder add`, a lost state, or a save by rename during a scan.

**Cause.** Only its record kept it local, and that ended with the state or with a brief absence.

**Fix.** A recovery also tests an unrecorded entry at the former paths of its directory. An absent entry keeps its record.

**Tests.** `TestMovedIgnoredEntryStaysLocalAfterASaveAndTheLossOfTheState`.
