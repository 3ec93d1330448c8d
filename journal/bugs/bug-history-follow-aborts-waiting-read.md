# Bug: history-follow-aborts-waiting-read

**Found by.** A model tester of recorded requests.

**Symptom.** `project follow` failed a waiting read with status 500.

**Cause.** The change of mode aborted every download of the project.

**Fix.** It spares those with a reader, and their subtrees. The end of a subscription still aborts them, with the error `incomplete`. Pins and the pool request their trees again by themselves.

**Tests.** `TestWaitingReadEndsOnlyWithTheSubscription`.

**Cost.** None.
