# 5,000 peers: hubs, and what the rings cost

## Problem

On 60c0230, the three peers that keep everything had 2,000 to 2,500 links among 5,000 peers and stalled. A project of four keepers and
three archives is nearly a full mesh on three rings, and there are 1,000 such projects.

## Choice

A cap on inbound links alone does not help: half of those links are the archive's own dials, and each refused peer pays a handshake to
learn it. Instead every device derives the *hubs* from the catalog and orders them last on its rings, and a hub selects one member of each project.
Ordering them last, rather than leaving them out, keeps every partition connected; a test tries all 128 partitions of seven devices. The cap of 1,024
inbound links stays as a backstop. A device that subscribes to hundreds of projects one by one is not a hub, and has only the cap.

Joins use one issuer on each machine. 5,000 peers were ready 107 s after the machines began to join, at a 40 ms round trip. One issuer for all was not tried.

## Result

One run of 40 s, on 48 shared and three dedicated 8-core VMs: no violation, p50 149 ms, p99 1.42 s, convergence of claims in 4.5 s and of content in 10.5 s.
One hub had 762 links at rest, 1,149 at most under load and 1,368 after the setup. T21 asks for 500 ms and 9 s, so it is missed. The limit is about
160 ms: six hops of 20 ms and one request for content.

The p99 was 250 to 460 ms in 12 of the first 14 seconds and then rose. Peers used only 2 to 4 of a machine's 8 cores, but the p90 of a *local* save
ranged from 2 ms to 470 ms between machines with equal load. That points to their disks or hosts, which I did not record. The profiles show:

| Where | Finding | Change |
| --- | --- | --- |
| Ordinary peers | Commits are 20%. A claim waited 30 ms for content that takes a 40 ms round trip, so they could not share an fsync. | It waits a round trip longer. |
| Hub | Plans are 21%, and hold the engine's mutex for 9 of 40 s. | Large plans are spaced. |

Neither change has been measured at this size.

## The hot folder's violations

`hot-folder` among 1,000 peers on 20 machines had a p99 of 218 ms, and 2,553 violations. I first blamed all of them on merges.

- 300 said that each keeper had six claims too many. Its random files were named `*.txt`, and the final listing had a merged version. They now end in `.xml`.
- 2,253 were the checker's. Seven peers reported the first writes of the load before its start time, as a clock that is 20 ms behind would, and the
  checker took them for writes of the setup. It now decides by the time of the request, and the same history has only the 300.
