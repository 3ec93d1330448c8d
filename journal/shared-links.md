# Shared, distant and relayed links (T30 to T32)

## Problem

Each link had its own window, of two round trips plus 60 ms and at least 16 KiB. Eight links behind a router with a 1 s queue raised
the household's ping from 40 to about 280 ms, and to 600 ms at 5 Mbit/s. Beside a Reno upload one link got under 2%. A keeper
150 or 600 ms away got about 80% or 53% of TCP's rate, and a relay sent 1.6 copies for each keeper.

All runs shared 32 cores with other work, at load averages of 100 to 400. The link emulator is a process, so it stalled too. The
edits' p99 mostly shows the shared disk: whole batches of unrelated runs had a p99 above 1 s at once. `docs/benchmarks.md` has the last runs.

## The queue (T30)

**The prototype** kept the windows, with a 20 ms target and a common drain. With 8 keepers it had a ping of 60 ms, an edit p99 of
127 to 524 ms and 12 to 18 Mbit/s. With 30 ms of jitter it fell to 3.6 Mbit/s from 11.9. It was not run again. The likely cause: packets stay in
order, so a busy link always has nearly the full jitter, while the base delay comes from lone packets.

**One window for the peer** was rejected without a run: a stalled link would hold part of it, and links with different round trips need
different shares. **A pacer** has neither problem, and the windows stay as the bound for each link's own path. The minimum filter and the
periodic slowdown are ideas of LEDBAT++, and the rate samples and the peak rate ideas of BBR; only the summary of the LEDBAT++ draft was read for this, and
libutp not at all. LEDBAT++ is meant to yield to other uploads, but here a tenth of the link must remain, so the drain measures the delay that is not
ours and the target lies above it.

Single runs with Reno; "simulated" is `TestPacerFillsASharedUplinkWithAShortQueue`.

| Step | Result |
| --- | --- |
| Target 30 ms; gains of 1.25 and 2 while there is no queue | Ping 100 ms (before: 268), and 121 ms at 5 Mbit/s (619). 13% beside an upload. |
| Target 20 ms | Ping 85 and 106 ms, 95% stored. Simulated at 600 ms: a queue of 251 ms, because each probe overshoots for two round trips and the next drain takes that for ambient delay. |
| A correction that doubles in each epoch; then in each round trip plus epoch | Simulated at 600 ms: 122, then 41 ms. With mixed round trips: 118, then 69 ms. |
| The delivery rate over the epoch, not over each write's round trip | Simulated: 8 ms less queue, but 54% at 100 ms of jitter instead of 97%. Dropped. |
| A real run at 600 ms | 6% of TCP's rate. Probably pacing began during TCP's slow start, and corrections of 20 ms in 2.4 s were too small to recover. |
| Start only once the rate stops growing; an eighth of the round trip in the target; at most 30% less in an epoch | 94 and 97% at 600 ms. Ping 86 and 115 ms, edit p99 124 ms. |
| Subtract half an acknowledgment from each rate sample | Simulated queue 25 ms instead of 33. Real ping 90 and 109 ms. |
| A third of the ambient delay in the target, not a quarter | Simulated share beside an upload 20% instead of 16%. |
| Start only if the kernel's round trip shows the queue | With 1% loss 2.6 and 3.0 Mbit/s, after 2.1 to 2.7; the old code had 2.7. Later runs had 2.2 to 2.4 again, so the gain is not established. |
| Writes of 8 ms, not 4 | With 4 ms, seven peers in T14 used 63 s of CPU time instead of 45. The CPU time with 8 ms was not measured. |
| Ignore samples when urgent messages pause bulk data | No measurable gain: T15's backlog had 32% against 36%, and the old code 47%. |
| The same code at a load average above 300 | 45 to 75% stored with 8 keepers (old code: 83 to 88%), and 73 to 81% at 100 Mbit/s (98%). A log showed delays of 50 to 200 ms behind a 50 ms buffer, so they were stalls, and each one cut the rate. |
| The minimum of two epochs, and a floor at 90% of the peak rate | Simulated: a queue of 8.8 s after the link's rate fell tenfold. I had expected the windows to bound it, but they grow with the ambient delay, which an incomplete drain overestimates. |
| That floor only below 150 ms of delay (chosen) | 88% stored with 8 keepers, for about 20 ms more ping. Simulated: 166 ms of queue for a while after the tenfold fall, and at 1 Mbit/s 84% of the link with 171 ms, against 98% with 73 ms without the floor. |

So there is a trade-off: a queue of 25 ms cannot hide a stall of 100 ms, and the old queue of 240 ms could. Data was preferred to the last 20 ms of ping.

The chosen version and the previous code, side by side so that both had the same load. Alternating runs were misleading, because the load changed more than the code did.

| Run | Ping, new and old | Stored | Edit p99 |
| --- | --- | --- | --- |
| 8 keepers, CUBIC | 98, 330 ms | 97, 90% | 434, 713 ms |
| 8 keepers, Reno | 91, 309; 100, 306; 109, 252 | 87, 86; 93, 85; 86, 79 | 1,489, 1,563; 464, 625; 458, 506 |
| 5 Mbit/s, Reno | 189, 455; 122, 463; 163, 572 | | 1,900, 1,862; 705, 1,157; 438, 784 |
| 100 Mbit/s, Reno | 92, 129; 101, 129; 104, 131 | 99, 100; 98, 98; 88, 88 | 535, 553; 282, 316; 413, 489 |
| 600 ms, CUBIC | 663, 619 | 91, 48 | 1,418, 1,247 |
| 1% loss, CUBIC | 46, 46 | 73, 64 | 575, 706 |
| Beside a CUBIC upload | 932, 934 | 3.2, 1.2 (sent) | 1,793, 1,139 |

In the alternating runs the new code had the worse edit p99 in most pairs, and at the highest load 74% stored with 8 keepers and 77% at 100 Mbit/s, against 80% and 100% a minute earlier.
The released version, once with Reno: ping 291 ms and 79% with 8 keepers, 576 ms at 5 Mbit/s, 85% with jitter, 1.8% beside an upload, 79% at 150 ms, 51% at 600 ms and 83% with loss.
T15's backlog, side by side in memory at scale 0.2: 52 and 49%, against 57 and 50%. The XML file's p99 was 1.6 and 3.2 s against 1.3 and 2.0 s, and the new file's 1.9 and 2.1 s
against 1.3 and 2.2 s; the medians of the second pair were within 7%. T14, with an earlier pacer: content converged 14.0 s after the load instead of 12.4 s.

The share beside CUBIC is a miss with one run and no diagnosis. The router's buffer is then nearly full, so the target is beyond it and TCP's losses may set the share.

## The request window (T31)

A request counts against the window until its whole reply has arrived, and chunks of a few MB exceed the window of a home link. So the source idled for a
round trip after each chunk. The window now grows by the last reply's size, but at most by 16 round trips of the source's rate. That bound is meant to keep eight
keepers from each reserving a second chunk of one slow author. With the first pacer, this change took 150 ms from 82% to 97%.

## The relay (T32)

With a relay of 100 Mbit/s nothing was repeated: 1.11 copies, and 1.09 for the released version. At 20 Mbit/s there were 1.57 and 1.75. An unused source is assumed
to deliver 2 MiB/s, so every request through a busy relay looked overdue. Without repeats through the same relay, or at the relay itself, there were
1.05 copies, and the transfer took 94 s instead of 135.

The design also asked for no repeat at all while a source makes progress. That was not tried: on separate paths, the repeat keeps one very slow holder from
delaying the end of a file.

## Tests

| Fault | Test | Seen failing |
| --- | --- | --- |
| Queues add up; starvation | `TestPacerFillsASharedUplinkWithAShortQueue` | It needs the pacer's types. The benchmarks show the fault in the released version. |
| Idle distant source | `TestNextChunkIsRequestedEarlyOnlyIfTheSourceWouldIdleLong` | Yes, on the previous code |
| Repeats through one relay | `TestRequestIsNotRepeatedThroughTheSameRelay` | Yes, on the previous code |

## On idle machines

Three runs of commit `7ec6c07` on idle 8-core VMs gave the figures in [Performance](earlier-figures.md#shared-and-distant-links). The edits' p99
and the rate with 1% loss, both missed under load, were met there. The ping at 5 Mbit/s and the share beside a CUBIC upload were still missed.

## The ping at 5 Mbit/s

Edits to eight keepers take about an eighth of this link, in bursts. A log of the epochs showed delivery rates from 350 to 610 kB/s. A high one raised the rate although there was a queue,
and the floor at 90% of the peak let that queue drain only slowly. Several trials shared each idle VM.

| Step | Median ping | Simulated |
| --- | --- | --- |
| Before | 113 ms | 168 ms of queue after the rate falls tenfold |
| Control writes postpone bulk data (dropped) | 156 ms | |
| The peak falls to the current rate after a second of excess delay | 106 ms | 43 ms after the fall |
| Also no floor after 300 ms of excess (dropped) | 101, 110 ms | |
| Instead, a correction never starts above the pacing rate (dropped) | 87, 96 ms | 78% of the link with 40 links |
| Instead, it never starts above the peak | 93, 100 ms | |
| And a floor at 87% (chosen) | 86 to 95 ms | 84% of the link with stalled receivers, against 97% before |

The simulation's bounds for 1 Mbit/s and for a falling rate had been loosened when the floor was added, and are restored. The first is sensitive: a floor at 88% gives 189 ms, and 85% and 87% give 92 and 84 ms.

## The share beside CUBIC (still missed)

The goal is 10%. Syncthing, which does not yield at all, gets 12 to 23% in this benchmark, so that is about the limit for one TCP connection. The round trip is 1 s. A log showed that the window first
shrinks to 20 kB, that the rate then needs 15 s to grow, and that each drain with its measurement stops the growth for over 2 s of every 5. The figures are bytes sent; stored bytes are 1 to 3 points lower.

| Step | Share |
| --- | --- |
| Before | 4 to 6% |
| The kernel's round trip caps the delay, to ignore loss recovery (dropped) | 3, 4% |
| The first drain at once, and then one every 15 s | 7 to 12% |
| And an eighth more of the ambient delay in the target (chosen) | 5 to 9%; 7 and 13% in runs of 100 s |
| And a window for twice the ambient delay (dropped) | 5 to 12% |
| Instead, a window of at least 256 KiB (dropped) | 10 to 13%; 13 and 16% in runs of 100 s |
| That, and tripling the rate while there is no own queue (dropped) | 9 to 15% |

The large window meets the goal. But the pacer can mistake its own queue for a competitor, and the windows are what bounds that error: simulated, the queue was 1.7 s after the link's rate fell.
It needs a reliable test for a competitor first.

Syncthing's trials often did not finish at round trips of 150 and 600 ms, for an unknown reason. They were repeated with a timeout, and its figures are those of the trials that finished.
