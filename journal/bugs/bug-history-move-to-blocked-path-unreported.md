# Bug: history-move-to-blocked-path-unreported

**Found by.** A model tester of recorded requests.

**Symptom.** A file that was moved to the path of a blocked purged copy stayed, and hid the next file of its name.

**Cause.** `takeLocalName` waited without limit for an occupant that is never published.

**Fix.** The entry takes a substitute if a fault or a hold stops the occupant.

**Tests.** `TestIncomingMoveTakesASubstituteBesideAFileThatCannotBePublished`.
