# Bug: history-full-neighbors-isolate-peer

**Found by.** A model tester of recorded requests.

**Symptom.** Two keepers with free space never converged if all neighbors of one had full disks.

**Cause.** A peer that cannot store claims passes none on, but remained the only successor on its rings.

**Fix.** It reports the failure. Its neighbors keep it, and also form rings without it.

**Tests.** `TestClaimsBypassNeighborsWithFullDisks`.

**Cost.** A new message, and further links until ten minutes after the last report.
