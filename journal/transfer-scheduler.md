# One transfer scheduler: push the edits, pull the rest

## The problem

At full size (`households`, 600 peers in 140 households), claims arrived in under a second and their content after up to 31 s, or 75 s
with a slow busy author. Content travelled in six ways, each with its own timers. Keepers asked devices that did not have the bytes, repeated
those requests by a timer, and all pulled from the slow author. Every waiting download polled one mutex, which the commit loop needed too.
This entry replaces the designs of [striping](striping.md), [the urgent path](urgent-path.md), [the transfer order](transfer-order.md) and the reservations of
[LAN rings](lan-rings.md). [The main job at full size](households.md) has the runs themselves, and `docs/protocol.md` the rules.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How does an edit spread? | (a) Offers and requests on the rings. (b) The author computes a tree for each edit. (c) A tree that tunes itself by pruning duplicates. (d) A standing tree from the catalog and the announced rates. | (d), with (a) as its repair. (a) alone is measured below. (b) needs links that do not exist yet, and knowledge of who sleeps. (c) was rejected unbuilt: with many authors and sizes from 4 kB to 3 MB, the first copy comes by another edge each time. |
| Forward blocks or whole bodies? | | Blocks, unverified. In a standing tree that is the simpler code, and a 3 MB document takes 0.14 to 0.21 s beyond its upload instead of one more transfer for each hop. |
| How does a part leave its author once? | (a) The author assigns parts by offers. (b) It offers all, and declines a part that is taken. | (b). With (a), offers that a returning laptop never uses would block the first copies. |
| How does a tree enter a household once? | (a) Reserve each part, with a wait for conflicts. (b) One device fetches the tree. | (b). The watch that a device sends on its LAN is already the reservation, and it arrives long before any offer from outside. |
| Repeat a slow request, or move it? | | Move it. The transport drops a canceled message, so a request that has not started costs nothing. |

## Each rule's gain by itself

`TestCrewGetsEditsQuicklyAndFootageAtTheLinkRate` runs the real engine in simulated time: 12 households of two keepers (seven at 20 Mbit/s, three at 100, two at 500) at four sites, 8 edits a second for 15 s,
and 32 MB of footage from a slow author. Its links are ideal: no loss, slow start, CPU or disk. Each row switched one rule off in a scratch build, before the choice of nearby hubs, and gives the range of three runs.
A slow downlink needs 16 s for the footage and the edits.

| Without | Edits: p50; p99 | Footage everywhere | Downlink bytes for each needed one | Sent by the footage's household |
| --- | --- | --- | --- | --- |
| Nothing | 124 ms; 0.30-0.31 s | 21-27 s | 1.03-1.15 | 33 MB |
| The push tree | 205 ms; **1.02-1.10 s** | 24-27 s | 1.12-1.13 | 38-39 MB |
| Announced rates | 193-204 ms; **1.35-1.63 s** | 20-21 s | 1.03-1.08 | 33-36 MB |
| Entering a household once | 135 ms; **0.50-0.52 s** | **30-33 s** | **1.79-1.81** | 33-37 MB |
| Seeding | 125 ms; 0.29-0.30 s | 22-23 s | 1.06 | **37-49 MB** |
| The order by size within a class | 125 ms; 0.30-0.32 s | 23-25 s | 1.09-1.12 | 33-34 MB |
| A fast first hop; the preference for faster holders; moves; the bound on senders; announcements | No difference beyond the spread | | | |

| Other load | With the rule | Without it |
| --- | --- | --- |
| 80 edits a second on eight households, twice what a slow link carries: replaced versions go to the background | p99 4.4-4.8 s | **16.1-16.6 s** |
| The same: the order by size | | 4.8-5.3 s |
| The same: announcements | | 3.9-4.2 s, with 1.06 bytes for each needed one instead of 1.03 |
| A hub falls asleep: silent parents are skipped | p50 119 ms, p99 0.67-0.71 s | **p50 379 ms, p99 1.09-1.15 s** |
| The same: a stalled request moves | Footage in 21-22 s | 22-24 s |
| A nearby hub as parent | p50 86 ms, p99 0.25 s | 124 ms, 0.30 s |
| 64 MiB among 19 equal slow households: the requests for one tree take turns at a source, least forwarded parts first | 56-64% of the link's rate | By remaining bytes: 48-53%. By rarity alone: 56-61%. Without any order between trees: 64-67%, but small files would wait behind clips. |
| Six slow households form a chain | p99 0.39-0.40 s; a 3 MB document 0.4-1.6 s beyond its upload | Binary tree: 0.54-0.57 s; 1.5-2.7 s |

The rules without a gain here answer what ideal links lack. The evidence for them is from the runs below, where several changes landed together, so it does not separate them.

## What failed on real links

| Full-size p99 | What was wrong | Change |
| --- | --- | --- |
| 64 s | Two hosts spun forever under the mutex. Holder A left one part to B, and B another to A; each part was really left to a third holder with a full window, so A and B woke each other. I had proved that the preference has no cycle, but only for one part. | Only the best holder is woken. |
| 17 s | Announced rates were peaks of past traffic, so idle 500 Mbit/s links announced the least, and slow links became the roots. | The transport probes the rate. |
| | Fifty sources sent to one slow downlink. Each keeps a block in flight however small its window is. | A bound on the senders, here and in the transport |
| | A backlog was watched on every link, up to 468 of them. | 3 to 16 watches, and all after a stall |
| | When a busy author paused a push for 0.3 s, the whole tree pulled from that author. | Announcements, and a timeout of 1 s |
| 1.6 s | An eighth of the edits were pulled beside their push. A device with a parent on its LAN derived its wait from that round trip. | It leaves the repair to that parent. |
| | An author whose only fast watcher was 150 ms away used a fifth of its uplink, because the slower watchers stayed paused. | No pause below 80% of the announced rate |
| | A sixth of the largest project's edits took a detour of 300 ms through a distant hub. | Nearby hubs |
| 4.0 s, with documents | On a full downlink, pushes that were merely queued were pulled as well, and the two halved each other. Replaced edits waited a minute behind footage, although a merge could need them. | Every queued push is announced and awaited for 10 s. A replaced edit ranks as a current version. |
| 1.3 s | Laptops were hubs, because a host no longer subscribed as one to every project. A restarted hub got its children back before it had a parent. | Any host of the pool ranks first, and a new link waits 3 s. |

Other wrong guesses:

- After a parent's failure, its children first went to the grandparent. With a sleeping root, the next household got all 16 children whatever its rate. They now take the parent that they would have without the lost household.
- On loopback, a gap in the tree cost the full 150 ms of waiting for a push, and the p99 of `shoot-week` doubled. A sender on a fast link is now asked after 5 ms.
- Moving a request because it had taken longer than expected wasted 5% of the downlink and saved no time. A move now needs the measured progress to promise a gain of 2 s.
- Leaving a tree to one device of a LAN, and a part to its first recipient, had no time limit, so one device with a download limit held up all others.

## What it costs elsewhere

On 32 idle cores, alternately with `8402b36`, three runs each: 2 GiB to a second peer took 4.2-4.5 s against 4.4-10.1 s, and 20,000 small files 1.02-1.27 s against 0.94-1.19 s. A 10-byte change sent 439 bytes, as before.

The benchmarks with emulated links ran only on a machine with a load average of 400 to 850, once each, so they show a direction at most. Side by side at `--scale 0.3`:

| `home-keepers`; `home-followers` | This design | `8402b36` |
| --- | --- | --- |
| New 100 kB file, p99 | 1.8 s; 2.1 s | 3.0 s; 4.5 s |
| Backlog, of the link's rate | **21%; 18%** | 45%; 40% |

The author's own uplink carried only 0.6 MB/s there, so the transport's windows probably took the stalls of the processes for queues. Another run, without the old build beside it, gave 49% and 56%.
T32 was 1.08. T33 at half scale was 1.5 to 2.1 copies before the requests took turns, and was not repeated. `cooperative` with seed 2 had no wrong answer and an edit p99 of 357 ms, but its clips
converged after 129 s, where 90 s are promised and `8402b36` took 86 to 107 s on a quieter machine. T14, T15, T30 to T33 and `cooperative` need runs on an idle machine.

On `847971a6` the load turned out not to be the cause. With 72% of the CPU time idle, `home-keepers --scale 0.4` moved its backlog at 50% of the link's rate, and `8402b36` beside it at 81%.
With 33% idle, `cooperative` took 47, 155 and 48 s for seeds 1 to 3, T33 sent 1.77 and 1.38 copies, and `link-queue-cubic` sent at 82% of TCP's rate but stored only 47%.
So the scheduler is slower than the one that it replaced wherever no keeper has a fast uplink. T16 is unchanged at 439 B.

The package has 6,500 lines, where the old one had 5,700 and the aim was fewer. The push tree alone has 800.

## What is next

- [Part admission](part-admission.md) has since restored the rate among equal links, and bounded the search for holders under overload.
- The slowest edits at full size are pushes that crawl on their last hop, while bulk data shares that downlink or the machine has no CPU time left. That is in the transport's windows.
- A canceled reply loses the part of its chunk that has arrived.
- [The push tree's entry](push-tree.md) continues this one for edits.
