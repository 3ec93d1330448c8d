# The urgent path and deltas (T15, T16)

## Problem

With footage queued on 20 Mbit/s uplinks, a new 100 kB file and a 10-byte change to a 5 MB XML file did not reach 12 keepers within
40 s, and the change sent 2.5 MB. The target is a p99 of 1 s through folders, and 10 kB.

    pmesh-cluster bench home-keepers --scale 0.1

## What a prototype showed

A throwaway prototype on `60c0230` ran 13 peers on 8 cores, with CUBIC, 200 clips and a save every 1.5 s, three to six runs a row.
Figures are seconds: the p50, and the range of the runs' p99. † marks rows in which other work took the cores.

| Step | 100 kB | XML |
| --- | --- | --- |
| `60c0230` | 2 of 36 within 43 | None within 41 |
| Order by file size, zstd delta | 4.2; 4.1-4.9 | None within 41, behind smaller files |
| An urgent class for live files of up to 256 KiB and for edits † | 3.1; 3.1-5.0 | 15.8; 20-21 |
| + delta | 3.3; 4.8-7.5 | 8.4; 10-16 |
| + urgent replies on the control stream | 1.31; 1.95-2.17 | 1.01; 1.31-1.47 |
| + one request to the claim's sender, forwarded before the fsync | 1.21; 1.61-1.91 | 0.68; 0.97-1.14 |
| + a settle delay of 50 ms (B) | 1.02; 1.35-1.82 | 0.49; 0.69-1.40 |
| B + senders pause bulk data | 0.66; 0.94-1.59 | 0.53; 0.71-1.36 |
| B + senders and receivers pause, delta with the claim (F) | 0.60; 0.83-0.95 | 0.30; 0.34-0.75 |
| B + file flooded with the claim | 0.72; 0.89-1.00 | 0.28; 0.35-1.05 |
| F to followers | 16 of 48 missing | None within 25 |
| F to followers that fetch when the claim arrives | 0.60; 0.78-1.18 | 0.40; 0.56-0.68 |
| F with BBR † | 0.73; 0.93-1.55 | 0.42; 0.75-1.91 |
| F with 20 ms added to each fsync † | 0.93; 1.41-1.89 | 0.61; 0.98-1.96 |

These failed there, as the p50 of the 100 kB file against B's 1.02 s: `TCP_NOTSENT_LOWAT` 0.99, a longer hedge delay 1.07, and the claim to three
neighbors first 1.15. A push by the author alone gave 0.87 but a p99 of 1.35, because the bare claim overtook it. Pausing during the settle delay gained
0.06 s at p50 and nothing at p99.

| Delta in the prototype: bytes, ms to encode | zstd fastest | zstd default | zstd better | Own copy-and-insert code |
| --- | --- | --- | --- | --- |
| 10 bytes inserted in 2 MiB of XML | 8,102, 13 | 400, 17 | 318, 24 | 83, 4 |
| In 4 MiB | 440,227, 27 | 1,497, 31 | 588, 47 | 32, 6 |
| In 8 MiB | 880,172, 138 | 36,660, 127 | 1,273, 107 | 32, 21 |
| 1,000 scattered changes in 5 MB | 532,364, 43 | 8,930, 50 | 7,271, 108 | 7,009, 23 |
| A moved chunk boundary, against the chunk of the same index | 12,698, 15 | 6,687, 28 | 6,249, 41 | 6,843, 10 |
| The same against all replaced chunks | 245,095, 18 | 857, 21 | 482, 46 | 29, 4 |

No delta helps a gzipped project file: an insertion at 1%, 50% or 99% of its text costs 386, 248 or 5 kB of 497.

## Choice

F, with these differences:

- **The common prefix and suffix are cut off before zstd.** One insertion in 2 MiB then costs 25 bytes and 0.3 ms, and 100 insertions
  6 kB and 10 ms. Dictionaries above 4 MiB use the better level. If none of eight samples of the target occurs in the base, the encoder gives up,
  in 0.2 ms for 2 MiB of unrelated bytes. A whole save of T16 sends 411 bytes, against 2,504 kB before and Syncthing's 1,400 kB.
- **The trees are compared level by level,** so a delta works for a file of any size and for a peer that catches up later.
- **A delta that travels with its claim is forwarded undecoded,** and decoded by the download. Decoding in the claims' batch would let one message of
  4,096 deltas cost 64 GiB of output. So a wrong one closes the link only to its author.
- **A delta is allowed up to 256 KiB even if it saves nothing.** A first rule demanded half of the new chunks' size, which sent an insertion of
  80 kB through the bulk queue, in 1.05 s instead of 0.06 s in the simulation.
- **Each author has a budget for urgent new files,** and the pause has one, so an import of frames is neither urgent nor stops footage.

## Each part alone

One run each with a throwaway switch, 120 arrivals of each kind, at load averages of 210 to 340 on 32 cores. Only large differences mean anything:
the two runs with everything on differ by 50%. Figures are p50 and p99 in ms.

| | 100 kB | XML | Backlog, of the TCP payload rate |
| --- | --- | --- | --- |
| Everything, two runs | 631, 1,018 and 911, 1,553 | 467, 731 and 736, 1,617 | 44% and 56% |
| No urgent class, so only the order and requested deltas | 3,665, 10,327 | 5,562, 11,309 | 72% |
| No deltas | 657, 1,078 | 11 of 12 missing after 38 s | 69% |
| No pause (beside the second run) | 1,263, 1,913 | 775, 1,477 | 63% |
| No delta with the claim | 674, 1,180 | 583, 1,165 | 54% |
| A settle delay of 250 ms | 849, 1,386 | 548, 671 | 58% |

At a load average of 90, everything gave 652 and 1,621 for the new file and 338 and 616 for the XML file, with 62% for the backlog; beside it, no pause gave 1,061 and 1,507,
with 77%. The saves themselves take up to a sixth of the author's uplink at this rate. With BBR, the earlier code and tuned Syncthing 2.0.15 each had most arrivals missing after 40 s,
and stored 58% and received 14% of the rate.

Before the shorter settle delay, with BBR and at load averages near 90, the p99 of the two kinds were 1,539 and 792 ms to followers, 993 and 489 ms to followers that lacked 500 files of an offline
holder, and 1,341 and 591 ms during an import of 1,000 frames. With 5,000 absent files, at a load of 335, the medians were 1.2 and 1.1 s and nothing was missing.

The last runs, one each at `--scale 0.1` and load averages of 150 to 360, had no arrival missing. All but the first had a draft of the bulk pacer.

| | 100 kB | XML | Backlog |
| --- | --- | --- | --- |
| Keepers, without the pacer | 661, 934 | 314, 891 | 49% |
| Keepers, two runs | 626, 901 and 712, 1,180 | 284, 409 and 407, 807 | 48% and 62% |
| Followers | 675, 1,118 | 500, 1,020 | 48% |
| Followers with an offline holder | 693, 1,015 | 627, 966 | |
| Import of frames | 1,028, 2,570 | 813, 4,152 | 63% |

So **the p99 of the new file is near 1 s, and above it in most runs on this loaded machine.** The XML edit was below it in most. No run was at full scale on an idle machine.

## The limit

For the 100 kB file: 50 ms to settle, 20 for the claim, 20 for the request, and four doublings of 41 ms of sending plus 20 of delay make about
330 ms. If the author sends all 12 copies, it is 600 ms. A trace under the backlog shows, as medians after the author's push, the claim at 120 ms, the first copy at 350 to 400,
and the last at 750 to 900. The author sends 6 to 12 copies.

One hop takes about 250 ms even when the author sends only three copies. The likely cause, which was not measured directly, is that each TCP connection has
a congestion window for its share of the uplink, so a pause frees the uplink but not the connection. Sending different pieces of the file to each neighbor
would use all connections at once. It needs forwarding of pieces that cannot be verified, and was not built.

## Tried without gain

Each ran once, beside its control or shortly after it, at load averages of 140 to 340 on 32 cores. Figures are the p50 of the 100 kB file in ms,
through folders or, where marked, from the push until the content was durable.

| Change | With | Without | Remark |
| --- | --- | --- | --- |
| Urgent replies in turn, two at a time, cancelable | 953 | 768 | The author sent 3 to 7 copies, but each further hop cost more than that saved. This was the first guess. |
| The same, and asking other holders after 100 ms plus one round trip | 1,040 | 768 | 30 requests a save instead of 20 |
| Asking the author whenever it is a neighbor | 691, durable | 578, durable | 12 copies on one uplink |
| Asking other holders 390 ms later | 700, durable | 650, durable | No duplicate requests, and a longer tail |
| Links among all 12 keepers | 822, durable | 700, durable | Smaller shares of each uplink |
| No budget for the pause | 578, durable | 616, durable | The backlog fell from 59 to 51% |

## On idle machines

Three runs at full scale on idle 8-core VMs. The p99 in seconds, for the new file and then the XML file:

| Case | `92dce55`, with a settle delay of 250 ms | `7ec6c07`, with 50 ms and the pacer |
| --- | --- | --- |
| Keepers | 1.32-1.39; 0.72-0.88 | 1.00-1.28; 0.37-0.87 |
| Followers | 1.25-1.41; 0.57-0.82 | 0.91-1.00; 0.36-0.45 |
| Offline holder | 1.36-1.82; 0.62-0.91 | 1.01-1.71; 0.42-1.00 |
| Import of frames | 1.44-1.58; 0.90-1.07 | 1.24-1.67; 0.84-2.69 |
