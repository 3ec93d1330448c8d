# A large count took running keepers for silent

- **Found by** a model tester of recorded requests.
- **Symptom:** At 2 Mbit/s, `copies` of 5,000 files counted 2 of 5 devices, and `evict` was refused.
- **Cause:** The liveness probe was queued behind queries of 400 kB each, and timed out after 4 s.
- **Fix:** While 64 KiB of queries are pending, a probe on an open link does not time out. The link's own check counts progress, and closes it if the device is silent.
- **Cost:** A silent device can cost such a query the timeouts of its link and of one dial. A small query beside other traffic on a very slow link can still time out.
- **Test:** `TestProbeThatIsQueuedBehindALargeQueryDoesNotTimeOut`.
