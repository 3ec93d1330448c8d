# Pacing by the capacity, and pauses for edits

## Problem

After [the first link controller](link-controller.md), the slowest edits at full size crawled on their last hop while footage shared that downlink. `linkbench` reproduced it: three devices behind 20 Mbit/s
with a buffer of 50 ms, four remote devices at 20 and 75 ms, and edits of 4 to 300 kB for 40% of the link. Their p99 was 1.33 s, and 0.50 s without footage.

Figures are edits' p50, p90 and p99 in ms from single runs of about 30 s on kernel TCP, mostly on five reserved cores of a busy machine. Up to 5% of the emulator's packets were over 10 ms late, so a p99 is good to about a third.
*Simulated* is `uplink/household_test.go`, which has no TCP. `docs/transport.md` has the rules.

## Each step

| Step | Edits | Link used | Why |
| --- | --- | --- | --- |
| Before | 127, 452, 1,333 | 86% | |
| Reset BBR's estimate every 200 ms, instead of Reno | 128, 369, 729 | 91% | BBR kept the share of one contended edit as the path's rate. Reno paid a slow start for each edit, and heartbeats do not prevent that. |
| Pace at each device's own measured rate, and pause for each edit byte | 177, 467, 956 | 90% | Worse. Beside its siblings, a device never saw the whole link. |
| Measure the household's sum, by reports on the LAN | 132, 399, 826 | 90% | |
| Bound TCP's pacing too | 136, 392, 613 | 88% | Retransmissions left at the sender's line rate. |
| A third of the rate until the others have paused; a bulk target of 8 ms | 99, 340, 560 | 91% | Without that third, the next row had three times the drops. |
| Let an edit's queue shrink the bulk windows after all | 80, 270, 426 | 88% | I had excluded it, since the pause pays for it. A queue of 25 ms then stood. |
| As landed, with a target of 11 ms | 99, 322, 529 | 87% | Jitter and stalls need the higher target. |

| Other load | Before | As landed |
| --- | --- | --- |
| A buffer of 500 ms | 125, 345, 558; 88% | 104, 242, 412; 90% |
| Footage in both directions; the uplink's use | 155, 543, 1,352; 61% | 99, 336, 492; 83% |
| No footage (an earlier step) | 69, 249, 504 | 56, 201, 336 |
| Edits for 80% of the link | 278, 1,324, 2,525 | 274, 799, 1,654 |
| 5% loss, with edits for 14% | | 135, 303, 457; 87% |
| 30% loss each way | Most edits unfinished | About 580, 2,700, 9,700; footage 4% |
| Simulated: 100 ms of jitter; beside another program | 4%; 10% | 92%; 13% |

With fetch's admission of parts, T14 took 16 s beside 14 s for 0.2.0, and T15's backlog got 81% with CUBIC and 85% with BBR.
On a warm link without footage, the median edit takes 1 to 6 ms more than its delay and its bytes.

## What the full size showed

With the first half of this, seed 1 had a p99 of 1.5 s, and 95% of the slowest 1% were behind five full downlinks. One had six devices and 29 sources, and its edits took 10 s. `linkbench -devices 6 -remotes 8` reproduced a milder form:

| Step | Edits | Footage |
| --- | --- | --- |
| Then | 259, 716, 1,467 | 45% |
| A pause also stops the pacer's clock | 188, 707, 1,354 | 43% |
| And the household shares its count of sources | 134, 503, 889 | 44% |
| That count without the first step | 228, 887, 2,363 | 48% |
| Both, and an edit block that waited 150 ms stops bulk data | 118, 438, 850 | **18%** |

A slow source lost nothing by a pause, because its next block was due later anyway, and all of them resumed in one burst. Each device also kept a floor of its own. The last rule now needs a delay of 1 s.
In the next run of seed 1, which also had changes to pushing and fetching, keepers behind full slow downlinks had a p99 of 1.1 s instead of 9.1 s, about that of all others.

## Smaller changes

| Change | Gain by itself |
| --- | --- |
| Raise the target while a link of known rate is underused | T30 with eight keepers on a loaded machine: 95% sent, against 87% |
| Pace the bulk data of the whole uplink | Four equal households that all send to each other: 79% of the links, against 74% |
| Pace by a slow announced rate, and no reset of BBR during a recovery | Large edits at 150 ms: a p90 of 15 ms beyond the limit, against 392 |
| Probes behind the tail on a lossy link | At 5% loss, a p99 of control messages of 194 to 270 ms, against 465. None at 30%. |
| Reports only to devices not yet reached; late acknowledgments on a LAN; heartbeats only on a quiet link; a ring waits for as long as most dials take; fast relays | Not measured |

## Wrong guesses

- **A trial for jitter confirmed itself** by taking its neighbors' share, by an edit's burst, and by the ramp-up after a start. A false allowance is a queue of up to 150 ms for 20 s, so the trial now also needs a gain for both households.
- **A capacity that is measured too low is a trap**, since pacing then keeps it there. It happened when the receiver took the sender's uplink or TCP's slow start for its own queue: 3 MB on a new gigabit link took up to 1.3 s instead of 0.37.
  Blocks now carry the delay at their sender.
- **`SO_RCVLOWAT`** at the rest of each TLS record was meant to save a wake-up for each packet. It saved no CPU time.
- **`TCP_RTO_MAX_MS`** of 1 s is below the round trip behind a full modem buffer. At 30% loss it gained nothing beyond the noise, and it was removed.
- **At 70% of edits in a short buffer**, lower targets, a steeper backoff by rank, longer prepaid pauses and a bound on the bytes in flight each changed the p99 by less than the noise. Together they saved 40% of the drops.
- **Credits from the receiver** were rejected again without a run. A pause needs no credit to be handed back, and its loss is harmless.

## Dials

At full size, the mesh made 95 successful and 77 failed dials a second. A pair of devices failed about three times, and the 14,237 successful dials were between 12,798 pairs. So the cause is the number of short leases and
not the retries. The median successful dial took 0.42 s, after which a ring already dialed further devices. Dials and handshakes were under 4% of the peers' CPU time, socket calls 20%, and Go's scheduler 17%.

## Open

- **Long stalls starve bulk data.** While the machine was so busy that 15 to 25% of the emulator's packets were late, T30 sent 8 to 12% of the link, T15's backlog got 29%, and T14 took 47 s beside 22 s for 0.2.0.
  The allowance for noise ends at 25 ms and below half of the known rate, and a trial rejects bursts and delays over 150 ms. Next: no decrease below half of a window's share while the queue still empties every half second.
- In a short buffer, edits from several senders still collide in their first round trip: 2 to 3% of the packets are dropped at 40% of edits, and 7% at 80%.
- Without BBR, as on macOS and Windows, each edit after an idle time pays a slow start: 134, 442, 783 with CUBIC. The first large edit of every link does.
- A handshake has four round trips, and so has the second connection. A pause is one frame for each source, every 30 ms.
- The rate probe ranks some links a class too high or too low, above all when it runs under load. The measured capacity is better, but only traffic finds it.
- Between 70 and 85% of a link, noise beyond 25 ms starts no trial. The simulation passes with seed 1; some other seeds miss a limit by a point.
