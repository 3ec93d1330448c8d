# Batching claims by their measured cost

## Problem

Two rules decided when claims were batched. A pacer paused for 5 ms for each claim of the last batch, so it never paused longer than 20 ms below 200
claims a second. A classifier let flows of up to 12.5 claims a second bypass it. A flow between the two rates ran 50 batches a second on every keeper.

The new workload `retagging` has such a flow: one client tags 150 files a second, one at a time, in a project of 300 keepers. At 1,000 peers on 32
cores, `8402b36` had a p99 of 21 to 66 s. Almost all of it was the client's own queue: its peer waited for a core like every other process, so a save took
more than the 6.7 ms that the rate allows.

## The limit

A batch has a fixed cost on each keeper of about 1.3 ms: up to six messages each way, each of which wakes a process, one signature check, one fsync and an index
commit with cold caches. That is an estimate from profiles; in one of `shoot-week` at 200 edits a second, the Go scheduler had 23% of the time, sockets 20%, the
commit 9% and signatures 2.5%. Each claim adds about 50 µs. So 120 µs for a claim needs batches of 20, which at 150 a second is a pause of 130 ms.

On separate machines the same flow takes a fifth of a core unbatched, and nobody's saves wait for it. What remains there is the battery and the disk of each keeper.

## Design

`base/batching` has one pacer. A flow's load is its arrival rate times the fixed cost of a batch. Up to a free load nothing waits; above it the interval rises to a multiple of the cost.

| Choice | Reason |
| --- | --- |
| Two stages: pushing, priced by processor time, and storing, priced by the fsync | One stage priced by the commit would make a hard disk, or a Mac's full fsync, delay forwarding on every hop at 10 claims a second. The pause before the fsync is paid once. |
| The author paces its own pushes, and twice as long as a forwarder | Arrivals are counted as messages, so batches of one source pass all later hops without a pause. Another author's edit in that project then also passes at once, which the classifier had needed a meter for each author for. |
| Updates and creations are separate flows | T4: an edit must not wait for the batch of an import. |
| The store has one pacer for all projects | The disk is what they share, and one fsync serves them all. Only live claims and edits are paced: a closed-loop writer, such as a reader that fetches file after file, would be slowed by the whole factor. |
| Medians that move by a quarter for each sample | The interval is 300 times the cost, so with a mean, one sample of 10 ms would have paused a quiet project for the maximum. |
| The wait for a core is measured by a timer's lateness | A batch fits in one time slice, so its own duration does not show an overloaded machine. The ratio of the fsync to its minimum was rejected as that signal: footage raises it too. |

The 250 µs of a batch's messages are a constant, because other goroutines send them.

## Results

1,000 peers on 32 idle cores, 15 s of load, seeds 1 to 3, alternately. The new build, `b7f1cdab`, also had the new transfer scheduler, and an author's factor of 300.

| `retagging` | `8402b36` | `b7f1cdab` |
| --- | --- | --- |
| p50; p99, s | 15.6-36.2; 20.8-65.6 | 1.4-5.4; 9.0-13.4 |
| Convergence, s | 21.0-66.3 | 6.3-8.6 |
| CPU time of the peers, s; of which `shoot-week` alone takes | 953-1,920; 246-287 | 586-662; 291-329 |

The flow alone, with 100 keepers, 150 changes a second for 15 s and no faults, ran twice with each build on a machine with a load average of 500. That inflates all times.

| | `8402b36` | `f77e96cb`, with an author's factor of 600 |
| --- | --- | --- |
| CPU time for each delivered claim, µs | 1,170 and 1,344 | 296 and 257 |
| p99, s | 41 and 48 | 4.9 and 0.55 |

The pacers and the author's batches were not timed separately.

The whole product at `f6a22804` then ran alternately with `8402b36`: 1,000 peers on 32 idle cores, 12 s of load, seeds 1 to 3, no violation.

| | `8402b36` | `f6a22804` |
| --- | --- | --- |
| `shoot-week`: p50; p99, ms; CPU, s | 16-20; 130-252; 201-233 | 25-27; **432-468**; 257-282 |
| `three-way`: p50; p99, ms; convergence, s; CPU, s | 13; 1,226-2,573; 4.3-5.0; 271-301 | 17-21; 355-447; **5.4-6.2**; 350-368 |
| `hot-folder`: convergence, s; CPU, s; bytes for each missing byte | 6.6-7.7; 461-497; 2.1-2.2 | **8.9-10.2**; 601-641; 4.7-4.9 |

One run each of the new build there gave a p99 of 13.8 s for `retagging`, 2.5 s for `busy-client`, and 10.6 s for `shoot-week` at 200 edits a second, whose first seven seconds stayed below 1.7 s. T29 took 51 s.

## The regression of the hot folder

Four guesses were tried with 30 keepers, one run each on an overloaded machine, by the bytes received for each missing byte.

| Variant | With it | Without | `8402b36` |
| --- | --- | --- | --- |
| Announce forwarded batches of over 16 claims by several authors | 3.35 | 3.92 | 2.11 |
| A forwarder's factor of 600 | 4.22 | 3.92 | 2.11 |
| Announce requested claims instead of pushing them on | 3.83 | 3.76 | 2.39 |
| That, and pauses of up to 1 s | 3.67 | 3.76 | 2.39 |

None explains it, and none was kept. A count by message type, for 29 MB of missing bytes, then had 46 MB of pushed claims in 45,700 messages, 29 MB of announcements and 19 MB of replies. That is about 380 pushes a second
into each connected keeper, more than six neighbors with two paced flows would send. The likely cause is that the links to the parents, standbys and children of the push tree are channels too, so every claim
floods them and every heal reconciles on them: the flow above had 15 to 19 links a peer, against 8. It would also explain the CPU time of `shoot-week`, to which the pings for [silent neighbors](silent-neighbors.md) add an
unmeasured part.

One run without the dials to parents had 2.61 bytes and 29.2 s of CPU time, against 3.58 and 31.1 s with them, and 2.03 and 24.8 s on `8402b36`. So the tree's links explain about 60% of the added bytes and a third
of the added time. The rest is unexplained; the two flows and their shorter pauses are the first suspects.

[A later entry](thousand-peer-regression.md) has the causes and the fixes.

## What stands in the way

- **The return of the cut-off keepers.** Until then the sequential client keeps up, at 2.5 ms a save. At the heal each returning peer opens about 45 links, because the 24 dials of its search and those to its parents
  all succeed, and each link reconciles the catalog and the project. The cores are saturated for seconds, a save takes 100 ms or more, and the client needs the rest of the run to catch up. Pausing further far dials for 2.5 s after
  the first success changed nothing (2,185 against 2,251 links in 6 s, at 250 peers), since the dials are already in flight. They would have to be canceled. On separate machines the writer has its own cores.
- **The cost of a claim in a batch** is now spread thinly: the commit has 32%, of which the fsync is 3%; signatures 7%; the Go scheduler 10%; the record of last claims 4%; a lookup of the claim's arrival time 4%.
- **T29** is bound by storing content, not by claims. A keeper spends about 11 ms on each version of 300 kB, a third of it to compress what it has just rebuilt from a delta. 90,000 such versions are 31 s of 32 cores.
  Reaching 20 s needs keepers to put off versions that a merge is about to replace.

## Not built

A small tree of several chunks could share its claim's fsync, which a prototype showed to gain 30% in `sequential-saves`. It applies only to the 4 KiB chunks of these workloads: with the default size, such a file is one chunk and shares it already.
