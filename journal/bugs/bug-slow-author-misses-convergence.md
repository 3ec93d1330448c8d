# Bug: slow-author-misses-convergence (open)

**Found by.** The checker of the `cooperative` workload; see [mixed-network](../mixed-network.md).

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

**Partial fix.** `fetch/overload.go`: a tree stays overloaded while it has watchers, the parts sent before that count as external, the author repeats
the announcement while most recipients still wait, and it then leaves the parts of received trees to their other holders. Seed 2 went from 231 s to 125 s
(one run each, 32 shared cores, load averages of 40 to 160). A trace showed no duplicate but three after closed links. The cost: a keeper can wait up to 45 s longer for a part that only that author holds of another file.

**Second attempt.** The author also announced other members' claims a second late instead of pushing them to its 30 to 59 neighbors. Seed 2 took 132 s, seed 1 76 s and seed 3 86 s. It was dropped for seed 2. Without it, seeds 1 to 3 then took 77, 111 and 107 s, so single runs do not show whether it helps.

**What remains.** In both traces the 23 parts left together and took 143 to 147 s, which is under 60% of the uplink, and spreading them took 43 s more. Why the uplink is not
full is unknown. Untried: sending a few parts at a time now that duplicates are gone, and checking the pacer's delay against TCP's round trip.

`pmesh-cluster bench T29` on 8 of those cores still had not finished when it was stopped after 7 minutes, its setup included. It has no quick test, because it needs 300 processes and a full processor.

**Tests.** `TestKeepersAwaitPartsThatASlowAuthorIsStillSending` shows the duplicates. `TestSlowAuthorSendsFewPartsAtOnce` passes since [part admission](../part-admission.md), which has the later runs.

## Third attempt

**The limit.** The clip has 50.3 MB, which takes about 87 s at 5 Mbit/s with headers. It is saved 62 s before the load ends, so the last first copy could leave 25 s after it, and 65 s would remain for spreading.

**Where the rest went.** A traced build logged each peer's rates and pacer every 2 s, and every part.

- In seed 2 the uplink was full after all: the author is a public peer, and *relayed* 300 to 450 kB/s of its 625. Circuits are not paced, so the pacer yielded to them, and the clip got 50 to 200 kB/s.
- In seed 3 an author used 3% of its uplink, because of [queues elsewhere](bug-pacer-yields-to-remote-queues.md).
- 22% of all content passed through relays, mostly to keepers that also had direct sources.

**Changes.** The pacer's fix; `LimitRelaying` while an overloaded tree's first copies are on their way (`TestRelayingIsLimitedForTheGivenDuration`); and no request through a relay while a direct source has the part
(`TestRelayedSourceIsUsedOnlyBesideASlowerDirectOne`). They were measured only together. The cost is that devices whose relay is such an author get little through it meanwhile.

| One run each, on 32 shared cores | Before | After |
| --- | --- | --- |
| Seed 2: bytes relayed by the author | 140 MB | 43 MB |
| Seed 2: all relayed bytes | 1,618 MB | 1,469 MB |
| Seeds 2 and 3: bytes received per missing byte | 1.44, 1.43 | 1.37, 1.36 |

In that "after" run the limit still ended when half of the recipients had their parts, and the circuits then took the uplink for 35 s. It now lasts until the last one.

**Result.** Both versions then ran three times, alternately, on an otherwise idle machine with 32 cores. The three seeds ran side by side, which itself gave load averages of about 100.
The figures are the seconds until content converged, and a run ended at 120.

| Version | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before | 94, 82, 75 | Over 120, 95, over 120 | 110, 82, over 120 |
| After | 103, 72, 98 | 99, 86, 107 | 67, 84, 77 |

Five of nine runs now keep the promise, against three, and none exceeds 107 s. Seed 1 did not gain and may have lost; its late project was not traced. The bug stays open.
In the last trace of seed 2 the clip got about 380 kB/s, and forwarded claims and circuits about 80 each. Spreading then took 24 to 36 s. Still untried: sending a few parts at a time, and choosing a relay by its uplink.
