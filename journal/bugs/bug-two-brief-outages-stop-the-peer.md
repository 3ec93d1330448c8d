# Two brief outages of a disk stopped the peer

- **Found by** a model that reviewed [the fix for a dead disk](bug-dead-disk-keeps-counting.md), which had caused it.
- **Symptom:** A disk failed for 1 s, worked for about 27 s, and failed for 15 s. The peer exited with "has not responded for 30s".
- **Cause:** The store probed the drive only at the start and the end of the timeout.
- **Fix:** It probes every second, and one response ends the timeout.
- **Cost:** Up to two reads a second during an outage.
- **Test:** `TestStoreSurvivesTwoBriefOutagesOfItsDrive`.
