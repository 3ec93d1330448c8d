# Why format 2 had more links, and the uneven workloads

## Links

At 1,000 peers, `shoot-week` had 33 links against 24, 30% more CPU time and a T13 of 1.31 against 1.18 (seed 3). At 250 peers the links were equal,
and the profile showed only small additions: the record of the last claims (2%), the entropy estimate (1%), and a scan of all devices in each plan (1%).
The last two are gone. The rest appeared only at 700 peers. Each row is one run at 300 chunks/s on a loaded machine, so only counts are comparable.

| Version | Links when the load starts | Mean links | Bytes per missing byte |
| --- | --- | --- | --- |
| 60c0230 | 18.3 | 17.3 | 1.40 |
| Format 2, with the wider search below | 29.6 | 25.4 | 1.57 |
| Wrong guess: recent devices are dialed only without a neighbor (76cc5c4) | 33.1 | 27.7 | 1.68 |
| Wrong guess: rings are also rebuilt less often | 34.7 | 24.5 | 1.56 |
| The same without the wider search | 34.5 | 21.6 | 1.55 |
| None of those, and the search for a ready subscriber waits | 18.0 | 17.8 | 1.39 |

Counting leases by caller found it, and I should have done that first. A new subscriber now waits for all of its neighbors, so readiness spreads more slowly,
and after 2 s every waiting peer linked to three random subscribers a second: 9,000 leases. Their channels then carried a duplicate of each claim.

At 1,000 peers (beccc41, three alternating runs), links are now 19 to 22 against 25 to 29, and CPU time is equal. The p99 is still 178 to 340 ms against
156 to 235, and was worse with each seed; I did not find why. T8 and T9 ran once, at 039099c and not alternately, and their ratios go both ways by a factor of two.

## T19: a few peers that are cut off together

Five of 600 peers had a p99 of 20.7 s, against 3 s. A silent link is closed only after about 4 s, which is the limit for an edit at the moment of the cut. The rest is
the search, with 24 dials at a time that each wait for a timeout. With 256 first dials after a save (cc7bff6), the p99 was 8.8 s and the p50 fell from 3.3 s to 0.17 s.
But all pending dials succeed when an outage ends, which cost the main job three links a peer, so I reverted it. Canceling a ring's far dials once it has a neighbor might keep both.

## T20

One run of 10 s each, at 1,000 peers on 32 cores. The writer shares the cores.

| Workload | p99 | Of which the client's own queue |
| --- | --- | --- |
| `card-offloads` | 0.67 s | The card's own small files wait up to 3.0 s behind its clips, but are under 1% of the samples. |
| `hot-folder-uneven` | 1.60 s | 1.06 s |
| `sequential-saves` | 22.2 s | 22.1 s |

600 saves a second leave 1.67 ms for each. A save is one fsync and 0.5 ms or less of profiled CPU time in its handler, but took about 5 ms, since 15 keepers fsync
each file on the same disk and cores. At 250 peers on 8 cores the p99 was 18.6 s, against 29.7 s on 60c0230. A local save now overtakes queued received claims;
that is in the figures of the table, and was not measured alone. A writer with its own cores was not run.
