# The mount ignored `--timeout` for a paused peer

- **Found by** a model tester of clients.
- **Symptom:** Reads and listings blocked until the peer resumed.
- **Cause:** The timeout applied only between failed attempts.
- **Fix:** A request that runs for over half a second is accompanied by status requests, and fails if one of those gets no answer within the timeout, or 3 s if that is longer.
- **Rejected:** A deadline for the request itself, which may wait for as long as content arrives.
- **Test:** `TestOperationsFailWhileThePeerDoesNotAnswer`.
- **Cost:** Two status requests a second for each waiting operation.
