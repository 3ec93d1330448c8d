# Striping urgent files, and pacing them (T15)

## Problem

A new 100 kB file took 0.6 s at the median and 1.0 to 1.7 s at the p99 to reach 12 folders. The author had a link to each receiver and sent
all 12 copies, which takes 0.5 s at 20 Mbit/s.

## Limits

With 60 ms to settle and store, 20 ms for each one-way trip and 41 ms for one copy:

| Distribution | Last receiver |
| --- | --- |
| The author sends 12 copies | 60 + 40 + 12 × 41 + 20 = 612 ms |
| A binomial tree of whole copies | 60 + 40 + 4 × (41 + 20) = 344 ms, but one connection must carry a whole copy. Its congestion window covers only its share of the uplink, so a hop [measured 250 ms](urgent-path.md). |
| Stripes, with links among all receivers | 60 + 40 + 2 × (41 + 20) = 222 ms, and 8 kB on each connection |

Stripes cannot be verified one by one. The assembled reply can, and a wrong one costs only a second request, so no hash list was added.
Offers precede the data, as claims precede content, so the requests of the next hop overlap the transfer.

## What happened

One run each of `home-keepers` on idle 8-core VMs, at scales of 0.15 to 1. Figures are the new file's p50 and p99 in ms.

| Step | Result | What the trace showed |
| --- | --- | --- |
| Before (followers; keepers on 4 cores) | 605, 967; 606, 932 | |
| Stripes without a backlog (4 cores) | 288, 325 | Near the limit; before, 480-520 and 650-870 |
| Stripes beside the backlog | 571, 1,177 | **I had expected about 400.** The file now waited for the slowest of a dozen connections. |
| Ask the author if it is a neighbor, time by the shortest round trip, six first holders, links among all keepers (A) | 530, 1,116 | Only three neighbors had asked the author, and the last probe's round trip had been up to 537 ms. Bulk writes took 180 ms although TCP's round trip was 90: the rest was in the sockets, ahead of each stripe. |
| A + write bulk data only into free congestion window | 501, 842 | Linux only. Dropped. |
| A + the same, and a target delay of 3 ms | 545, 889 | Dropped. |
| A + pace by the median delay, not the least (B) | 526, 921 | No packet was lost between saves any more, and the claim took 39 ms instead of 69. But each save lost about 80: a holder sent 187 kB at once into a buffer of 125 kB. |
| A + pace urgent writes | 496, 1,407 | Useless while the queue is full of bulk data |
| B + pace urgent writes | 429, 947 | |
| The same with twelve first holders (**chosen**) | 358, 700 | |
| Chosen, without pausing bulk data | 523, 736 | The pause stays. |
| Chosen + the two dropped changes | 342, 629 | The backlog had 67% instead of 77%. |

The median also lowered T30's ping from 79-84 to 60 ms, at 97% of TCP's rate (one run).

## The first seconds of an import

Beside 10,000 frames the p99 was still 2.2 s, and with an offline holder 2.1 s. Each came from one or two saves in the first seconds. The control class is not paced, and it
was full: of 12 copies of the import's claims, and of 5,000 watches on each link. Announcing large claims to one neighbor after another gave 842 and 1,075 ms. Sending 32 watches
in a round trip gave 385 and 515 ms.

## The backlog

Keepers stored 41 to 66% of the link's rate. I had suspected duplicates from the author, but the trace had almost none. Some keepers got half as much as others, with idle neighbors:
each ran a different 128 of the 1,000 downloads. I added hints, for trees that a keeper does not watch. Their test then showed the larger cause: every download stalls until its first
offers arrive, and goes to the end of the queue, where later offers did not move it. Now a hint or a neighbor's new copy exempts it from the queue.

| `home-backlog`, one run each | Stored, of the link's rate |
| --- | --- |
| Before | 66% (keepers from 43 to 86) |
| Hints, while fewer than 512 downloads run | 69% |
| Hints without that limit | 79% |
| Links among all keepers | 87% (one keeper 65) |
| Both, three runs | 94, 95 and 91% |
| Links and the new pacing, without hints | 92% |
| Hints and the exemption, without those links | 90% |
| All (**chosen**) | 93%; beside frames 86%, after 62 to 76% without the exemption |

A keeper with five neighbors needs all of them at every moment, so the rings alone leave no margin. An earlier try of the full graph had slowed the urgent path, which stripes reverse.

## Other shapes

`home-text` found two faults that XML had hidden: a 2 MB CSV file with 3,000 insertions had not arrived after 97 s. Its [delta was too long](delta-matching.md), and without a delta the edit
ranked behind 800 smaller clips. `home-media` rewrites 500 kB, as a gzipped project file does. One copy of that takes 0.2 s, so files of up to 1 MiB are now urgent on slow links.

Their p99 is 0.7 to 2.0 s over all runs, with the worst on busy hosts. The limit for 500 kB is 0.55 s. That tail was not traced.

## The final runs

[Performance](earlier-figures.md#saves-on-home-links) has the figures of `beb5d0c`, and for keepers with the backlog also of later commits up to `c0e5286`. The VMs were not idle: their hosts withheld 2 to 40% of their CPU time, and the three
runs above 1 s were on one VM, two of them with the most withheld. On separate machines a throwaway script saved the files, and compared the SHA-256 of each arrival. Syncthing's trial finished in 4 of 11 attempts.
In three a device never got another's index at the start, in one the scan hung, and three were ended unexamined. Three fault workloads with 12 peers on slow uplinks had no violation.
