# Bug: history-large-claim-never-arrives

**Found by.** A model tester of recorded requests.

**Symptom.** A claim of 450 kB never reached five neighbors at 16 kB/s, and no later change did.

**Cause.** The timeouts of exchanges, claim requests and the catch-up counted only whole messages.

**Fix.** They also count the link's progress through a control backlog. A request still moves to another holder after a second, unless the download limit is the cause.

**Tests.** `TestLargeClaimCrossesASlowLinkOnce`, `TestCatchUpWaitsForAClaimThatIsArriving`, `TestUnfinishedControlMessageIsProgressAtBothEnds`.

**Cost.** A catch-up waits while a neighbor's link is busy, also with another project.
