# A running host with a dead disk kept counting

- **Found by** a model tester of the operator's tools.
- **Symptom:** `verify` failed with EIO, but `health` stayed healthy and nothing was repaired until the host next wrote.
- **Cause:** A drive that does not respond loses no blob, because the outage may be brief, and nothing recorded the error.
- **Fix:** The store probes the drive again after 30 s, and fails if it still does not respond. The peer exits, and `repair_after` applies.
- **Cost:** An outage of over 30 s that a read has met needs a restart.
- **Test:** `TestStoreFailsOnlyIfItsDriveStaysUnresponsive`.
