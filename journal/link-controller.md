# Sending on household links

## Problem

At full size, claims arrived in 0.8 s and their content in up to 31 s. The pacer learned a rate only from bulk data and otherwise held edits to 512 KiB/s,
nothing protected a downlink, and on one link nothing could overtake a 2 MiB chunk. [A later entry](link-capacity.md) replaces the short buffers and pauses of this one, and closes most of its open points.

Figures are from `linkbench` unless they say otherwise: kernel TCP (BBR), three devices behind one emulated 20 Mbit/s link, edits of 4 to 300 kB, and bulk data on all
links. They are single runs of 25 to 90 s on a machine with a load average of 150 to 650, so a p99 is good to about a factor of 1.5. "Simulated" is `uplink/household_test.go`, which has no TCP.

## Design

- **The transport cuts messages into blocks.** A request is for a whole chunk, 20 times a slow link's window, so the content scheduler could not have bounded a downlink by its requests.
- **Senders protect the downlink.** Credits from the receiver were rejected without a run: a sender whose uplink is busy holds credit that it does not use, and a relay's queue belongs to neither end.
  Each link has a window on its one-way delay instead, and the receiver only says among how many senders to divide the growth.
- **A second pair of windows for the uplink** puts the backlog where it has an order. It needs samples from two links, because one slow receiver looks like a slow uplink.

## Steps

With a buffer of 1 s the first version gave an edit p99 of 0.38 to 0.47 s, with 88% of the link used. Without bulk data it is 0.22 s. Then the full-size machines turned out to have tail-drop buffers of 50 ms. There:

| Step | Edits, p90 and p99 | Bulk share beside 28 to 30% of edits |
| --- | --- | --- |
| The first version | p99 1.4 s; documents of 3 MB took 10 s | 61% |
| No bulk data, for comparison | p99 0.53 to 0.68 s | |
| Bulk data on a second connection | p99 1.75 s; with a 100 ms round trip 0.86 and 2.9 s | 63 to 65% |
| And a bulk target of 8 ms instead of 28 | 0.42 and 1.05 s | 58% |
| Instead, edits paced at 10 Mbit/s | 0.87 and 2.8 s | 64% |
| The low target, and tight windows for edits | 0.37 and 1.0 s, with 60% fewer drops | 57% |
| Both only after losses; 12 ms; TCP's round trip as a cap | 0.42 and 0.79 s | 63% |

`ss` showed why the second connection was needed: BBR had taken a link's bulk share, 3 to 5 Mbit/s, for the path's rate, and paced edits at it. I expected the connection to be the fix. Alone it
made things worse, because bulk data, no longer held by BBR, kept the buffer fuller. Its gain beside the other steps was not measured.

The next rows have 40% of edits, and round trips of 20 and 40 ms.

| Step | Edits, p90 and p99 | Drops | Bulk share |
| --- | --- | --- | --- |
| Before | 0.44 and 1.33 s | 2,260 | 54% |
| An edit pauses the household's bulk data | 0.38 and 0.92 s; in a longer run 0.40 and 1.19 s | 2,350 | 47 to 51% |
| And edits capped at 18 or 13 Mbit/s (dropped) | 0.41 and 1.01 s; 0.36 and 1.02 s | As before | 51% |
| And CUBIC or Reno for the edits' connection | 0.35 and 0.62 s; 0.36 and 0.68 s | A fifth | 52% |
| As landed, four runs | 0.28 to 0.35 s, and 0.45 to 0.74 s | 560 to 910 | 46 to 50% |
| No bulk data | 0.22 and 0.53 s | | |

At full size these steps took the p99 from 1.63 to 1.33 s. Half of what remained was in the one household whose uplink was full of footage too. With bulk data in both directions,
`linkbench` had 0.64 and 1.16 s. Since a late edit pauses both directions it has 0.47 and 0.84 s, and the upload gets 70% instead of 76%.

At round trips of 75 and 150 ms Reno had a p99 of 1.6 s, and at 5% random loss it doubled the median. So it applies only to near links whose losses come with a queue.

| Other case | Result |
| --- | --- |
| 1% loss; 5% loss | Median 75 and 140 ms, p99 1.5 and 1.7 s, and about 87% of the link used. While random losses shrank the edits' window, the median at 5% was 280 to 440 ms. |
| 30% loss each way | TCP barely moves: 13% of the link, and most edits were unfinished after 5 s. Two of twelve links closed in 25 s. |
| A document of 3 MB alone; beside bulk data | 1.3 to 1.5 s, which is the link's time; 1.5 to 3.2 s |
| Beside another program, simulated | 10% behind its queue of 900 ms, and 6% behind one of 100 ms |

## Wrong guesses

- **A target of 8 ms starved links.** In a run of 60 peers, jitter and links that had not yet seen a loss pushed others to a few kB/s, and their last chunks never ended. The target is now 12 ms, and
  rises by up to 20 ms for a link below 15% of its share. With 30% and 25 ms, bulk data did not yield enough.
- **Floors add up.** At full size, 50 senders each had a minimal window and each learned of the short buffer by a loss of its own. The floors are now divided, and the household announces its buffer.
- **Returning to the size before a decrease** gained one point of the link in simulation, and was dropped.
- **An estimate of jitter** from the steps between samples took a link with 100 ms of jitter from 4% to 92% in simulation. It also took other devices' edits for jitter, and the queue of a shared downlink went from 32 to 173 ms. Dropped.
- **Leaving the uplink's delay to the uplink's window** was meant to let the first transfer take the whole uplink. A sender whose receivers share one downlink takes that queue for its own, and the p99 of edits
  rose to 1.5 and 2.2 s. Dropped.

## Open

- **T14 is worse, and not from noise:** side by side, the last keeper was complete 29 s after the load, and 15 s with 8402b36. The cause is not known. In one run the author had finished after 91 s, so the rest is
  forwarding among the keepers. In another its six keepers got 18 to 47 MB each from it, so some had far more to pass on. An allowance of 40 ms for the send buffer evened that to 29 to 39 MB, but took 35 s in the
  side-by-side run. Next: log each keeper's uplink use, and which holder each request goes to.
- **T30 and T31 depend on the load.** In the calmest run the three cases that ran sent 102 to 103% of TCP's rate, and in the busiest 66 to 90%, where the pacer kept about 95%. A stall of the emulator is a real queue, and the
  pacer had a floor at 87% of its peak for that. With eight keepers, 20 to 35 points of the sent bytes are not stored in time. The probable causes are the rate probe and one unfinished chunk on each link.
- That link stays at 4%, where the pacer had over 80% (`TestLinkWithMuchJitterIsFull`). Its periodic drain told jitter from queues, and could return for links that stay starved.
- The simulation's floor is 92% of the link, where the pacer's was 95%. It counts 100 bytes of headers in each block, 3.5% of the smallest.
- Edits from several senders at once still overflow a short buffer. The receiver knows what remains of each, and could pause all but the smallest.
- A relayed or hole-punched link has one connection, so BBR can still pace its edits at the bulk share. Windows reports no losses, so it never finds a short buffer by itself. The macOS counters have never run.
- A cold link pays TCP's slow start for its first edit. What the heartbeats gain was not measured by itself.
- Block acknowledgments wait behind large control messages.
