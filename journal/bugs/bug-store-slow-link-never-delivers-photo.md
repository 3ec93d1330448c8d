# Bug: store-slow-link-never-delivers-photo

**Found by.** A model tester of the store.

**Symptom.** At 32 kB/s a file of 1 MB never arrived. Its link closed every 20 s, and it was sent again.

**Cause.** Only bulk bytes counted as progress of a request, but urgent replies use the control class. After 10 s the seed of a striped reply also sent it again whole.

**Fix.** The transport acknowledges unfinished control messages and reports progress through a backlog in either direction, since the request may be the one that waits. The timeouts of requests, stripes and slots count from it. Control writes on slow links are at most 16 KiB, because yamux delivers only whole frames.

**Tests.** `TestUrgentFileCrossesASlowLinkOnce`, `TestUnfinishedControlMessageIsProgressAtBothEnds`.

**Cost.** More writes for long control messages outside the LAN. A slow author may still send one copy to each neighbor.
