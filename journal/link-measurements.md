# Wrong rates, heavy loss and storms of dials

## Problem

[The link controller](link-capacity.md) acts on measured rates, and three of its measurements were wrong. Heavy loss, long stalls and overload also had open rows in the known issues.

`linkbench` figures are edits' p50, p90 and p99 in ms from single runs of 30 to 40 s on five reserved cores of a busy machine. *Simulated* is `uplink/household_test.go`, which has no TCP.

## A cold download stayed at 5 MB/s

The first frame of a clip needs 5.5 MB. A trace of each acknowledgment on an idle link of 1 Gbit/s and 40 ms showed three causes:

1. The receiver's window, not the congestion window, held the first round trips to 65, 87 and 87 kB.
2. The sender only knew the congestion window, so it marked those blocks as undelayed. The receiver took their wait for a queue, and 2.4 MB/s for its capacity.
3. The sender then bounded TCP's pacing at that capacity, and lifted the bound up to 200 ms late.

| | First frame, s |
| --- | --- |
| Before, five runs | 0.86 to 1.92 |
| A delay counts only while TCP's round trip shows it, and the receive buffer starts at 4 MiB; three runs | 0.53 to 0.57 |

The two changes were not measured apart. `SO_RCVBUF` would end the kernel's tuning, so the buffer is grown by setting `SO_RCVLOWAT` and setting it back.
What remains is TCP's slow start, which doubles the bytes in each of five round trips.

## The ranking of households

**Wrong guess.** I took the 20 Mbit/s household that announced 16 MiB/s for a shaper's burst, or for a link within the household. Both are now excluded, but no run has shown either.
The next full-size run had the cause, because it logged each change of a profile:

| Households of that run | At the start of the load | At its end |
| --- | --- | --- |
| 70 with 20 Mbit/s | 69 at 2 MiB/s, one at 1 | One each at 4, 16 and 64; two announced downlinks of 32 and 64 |
| 49 with 100 Mbit/s | 47 at 8, one each at 4 and 16 | Two at 16, one each at 64 and 128 |
| 21 with 500 Mbit/s | 18 at 32, three at 16 | One at 16 |

So the probe was right, and traffic then made it wrong. **A paused process reads its household's reports at once**, and dated each by its arrival. Ten seconds of traffic thus passed in one.
The household with the downlink of 32 MiB/s never counted as full again, so footage no longer yielded, and it had 27% of the slowest 1% of all edits.
Reports now carry their origin's clock. A report or block counts only once earlier ones have shown how late it is.

A low result had two causes: a slow receiver, and machines that were busy with their start. The probe is now repeated until a faster receiver confirms it.
Before, a third of the households with 500 Mbit/s announced at most 16 MiB/s. The devices of a household also probe in turns, which took 110 peers from 435 to 274 probes.

## 30% loss in each direction

`linkbench -loss 30 -devices 1 -remotes 3 -edit-rate 3 -buffer 200ms`. Edits take 12% of the link. Each row adds to the one above. The first five ran on shared cores.

| Step | Edits | Footage |
| --- | --- | --- |
| Before | 563, unfinished, unfinished | 1% |
| No reset of BBR after a timeout, which kept a window of one segment | 683, 2,054, 5,189 | 1% |
| A least timeout of 20 ms, without a backoff for thin streams | 448, 1,612, 4,981 | 6% |
| Reset BBR for lossy bulk data too. Its estimate decays beyond 20% loss. | 444, 2,389, 6,795 | 15% |
| A longest timeout of 1 s | 411, 1,783, 5,576 | 29% |
| All of these only while the loss is heavy, twice | 375-394, 1,084-1,229, 1,860-5,148 | 35-36% |
| Then reset during recoveries too, twice | 379-437, 1,042-1,188, 1,473-2,064 | 42-53% |

Resetting BBR would overdrive a policer, whose losses this traffic causes. So it needs heavy loss in both directions. QUIC and a second connection for stalled frames were not built:
the cause was TCP's timers and BBR's estimate, and both can be set. At 5% loss nothing changes: 141, 281, 405, with 87% of the link used.

## The simulation on many seeds

With 12 seeds, three cases with far links missed their share on 1, 5 and 8 seeds. A far window has few round trips between two edits in which to recover.

| Share that a paused window keeps; share of the distance to the target in a round trip | Result |
| --- | --- |
| 0.85; 0.67 | 24 seeds passed. After an unrelated change, two of eight missed a latency limit. |
| 1; 0.67, or 0.85; 0.77 | Documents and busy links missed theirs. |
| 0.8 to 0.9; 0.5 to 0.8, by the round trip (kept) | With 20 seeds, six of 514 runs missed a limit, each by under 1%. |

Any change draws the extremes anew, and an ideal scheduler's p99 on the busy link varies from 260 to 483 ms with the seed alone. So the limits, which are unchanged, now apply to the median of five seeds.
Each seed must be within 15% of the durations, 3% of the share, and 350 ms of that ideal.
The old bound for another program's queue cannot be met: that program keeps its bytes in flight, so a share of 10% lengthens 900 ms to 1,004. The bound now follows from a greatest share of 16%, which was 35%.
