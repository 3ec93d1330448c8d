# `wait` after `resume` returned once a stale neighbor had answered

- **Found by** a model tester of recorded requests.
- **Symptom.** Two paused devices resumed. `wait` succeeded without the file of a server that took 0.5 s to answer.
- **Cause.** A sync covered only the open channels. Only a start waited for the first dials of the other neighbors.
- **Fix.** Until 2 s after a resume, wake or network change, a sync waits for each neighbor that has neither a channel nor a failed dial.
- **Test.** `TestSyncAfterAResumeAwaitsTheDialsOfAllNeighbors`.
- **Cost.** Up to those 2 s if a neighbor is silent. As after a start, a slower one counts as out of reach.
