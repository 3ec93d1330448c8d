# Bug: slow-author-misses-convergence (open)

**Found by.** The checker of the `cooperative` workload; see [mixed-network](mixed-network.md).

**Symptom.** Among 60 peers on home links, a clip of 48 MiB from a 5 Mbit/s uplink misses the 90 s by minutes.

**Cause.** The author sends all parts at once, so the keepers' wait for them times out and they request duplicates. Under CPU overload there is a
second effect: at a load average of 500 the author used about a quarter of its uplink, presumably because the pacer takes delayed acknowledgments for a queue.

**Attempt.** On a full uplink, all links but those with the two oldest first copies of parts took only the rate that the pacer left unused.
Each version ran three times, alternately, with the three seeds side by side on 32 cores at load averages of 55 to 81. The figures are the seconds until content converged.

| Version | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Without | 80, 59, 64 | Over 115 in all | Over 115, 88, 65 |
| With | 64, 73, 62 | Over 115 in all | 82, 80, 96 |

That is no clear gain, so the change was dropped. The runs overloaded the processor, so the pacer may have hidden one.

**Untried.** Checking the pacer's delay against TCP's round trip while it paces, and extending the keepers' wait while a part is still being sent.

**Tests.** `TestKeepersAwaitPartsThatASlowAuthorIsStillSending` shows the duplicates, and is expected to fail.
