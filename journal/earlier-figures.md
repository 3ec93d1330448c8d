# Figures of earlier builds

This was the page on performance until the final measurements of 0.3.0. It keeps the comparisons between releases, the runs on
several machines and the secondary measures. [Performance](../docs/performance.md) has the current figures.

`go run ./cmd/pmesh-cluster bench` measures the targets; [Benchmarks](../docs/benchmarks.md) has each method. Every peer is its own
process with default settings, and every answer is checked. A range covers three runs unless it says otherwise. A ratio is of
medians, pmesh over the other. A missed goal is in bold. The machines are idle AMD EPYC VMs with ext4 without a journal.

The sections that say so describe 0.3.0, as do T14, T30, T31, T34, T43 and T44. The others predate its transfer scheduling, and have not been repeated. Unless they say otherwise,
those up to [Compared with 0.1.0](#compared-with-010) describe storage format 2 on 8 cores, and the later ones release 0.1.0 on 32 cores.

## The main job

    pmesh-cluster generate households --peers 600

A development build of 0.3.0 ran [this workload](../docs/cluster.md#households), with debug logs, on [140 VMs](../docs/cluster.md#several-machines) with two cores, one for each household, whose links buffer 50 ms. Their hosts withheld 7% of the CPU time
(15% for 0.2.0), and the network's tunnels also use their cores. Each column is one run of seed 1, on different VMs. With 0.3.0 no answer was wrong, and one project missed P5. The [journal](households.md) has every run, and why the last ones were last.

| | Seconds, unless stated | 0.3.0 | Goal | Limit | 0.2.0 |
| --- | --- | --- | --- | --- | --- |
| T35 | An edit is readable on a keeper: p50; p90; p99 | **0.157**; 0.41; **1.04** | p50 0.15; p99 1 | 0.04; 0.10; 0.15 | 0.80; 11; 75 |
| | Its local save, p99 | 0.38 | | | 50 |
| T37 | A clip's first copy outside its household: half; 90% | **45**; **108** | 30; 75 | 18; 47 | 174; 347 |
| | It is on three hosts | 108; 172 | 200; 300 | 72; 121 | 241; 407 |
| | A household has all its footage | 167; **237** | 1.6 times the limit | 121; 123 | 449; over 465 |
| | Copies that the median author uploads; link bytes per useful byte | **1.16**; 1.11 | 1.15; 1.2 | 1; 1 | 2.29; 1.56 |
| T42 | The median host: share of a core; links | **13%**; **45** | 6%; 30 | | 32%; 92 |
| | Control traffic of all hosts for one edit | **162 kB** | 20 kB | | 763 kB |

Other loads ran once each, and ended before their footage had arrived. The last three rows are of earlier builds.

| | Load | Result | Goal |
| --- | --- | --- | --- |
| T35 | Seed 3: p50; p90; p99 | **0.166 s**; 0.48 s; 0.98 s | p50 0.15 s; p99 1 s |
| T38 | 80 edits a second: p50; p99 | 0.24 s; **3.8 s** | p99 1.5 s |
| T36 | A document of 1 to 3 MB every 2 s, p99: minus its upload; a follower's read | **21 s**; **12 s** | 2 s; 5 s |
| | 200 edits a second, twice what the busiest link carries | **The mesh collapses, and 4% of the saves do not start** | Saves in 100 ms |
| | 80% of the peers behind NAT: p50; p99 | 0.18 s; 1.7 s | |

## Footage among equally slow links

Development builds of 0.3.0 ran each of these once, on five otherwise idle cores and tmpfs. T15 is `home-keepers --scale 0.4`. The figures of 0.2.0 are from other runs.

| | Measure | 0.3.0 | 0.2.0 | Goal |
| --- | --- | --- | --- | --- |
| T15 | p99 of a new 100 kB file; of an XML edit | 446 ms; 561 ms | 974 ms; 299 ms | 1 s |
| | The backlog, of the link's rate | 90% | 81% | |
| T30 | Stored by eight keepers, of TCP's rate | 90% | 84% | 85% |
| T33 | Author elsewhere: copies in; out; time | 1.10; **1.37**; 79 s | | 1.3 copies |
| | Author on the LAN: copies out; time | 1.05; 77 s | | 1.3 copies |
| P5 | [Sixty peers](#sixty-peers-on-a-mixed-network) have the clips, seeds 1 to 3 | 64 s; 80 s; 71 s | | 90 s |

## Footage on a fast disk

A development build of 0.3.0 and release 0.2.0 ran alternately, with all processes on 8 cores and the data on tmpfs. Footage is 2 GiB in eight clips. The [journal](data-path.md) has each run, and what stands in the way.

| | Measure | Result | Goal | 0.2.0 |
| --- | --- | --- | --- | --- |
| T45 | `get`; `put` of the directory | **1.6-1.7 s**; 2.1-2.2 s | 1.6 s; 2.2 s | 4.1-7.3 s; 4.1-9.1 s |
| | `offload --copies 3` | **5.9-6.2 s** | 5.4 s | 8.9-10.2 s |
| | `put` until a second peer has it; folder to folder | **3.1-3.3 s**; **3.4-3.6 s** | 2.5 s; 3.0 s | 3.6-4.2 s; 3.4-6.8 s |
| | Folder to folder on an XFS loop device | 5.0-5.7 s | | 5.1-32 s |
| | The space that it takes there ([one run](shared-blocks.md#measured)) | 1.00-1.03 times | 1.05 | 2.01 |
| | 100,000 files of 12 KiB: folder to folder; `get --sync` | **22-27 s**; 8.9-9.8 s | 11 s | 18-22 s; 13-15 s |
| T46 | Bytes read to rebuild a lost index, on ext4 ([one run](pack-tables.md#measured)) | 0.07% of the footage | 0.1% | All |

## Release 0.2.0

Development builds of 0.2.0 ran alternately with `2ad0fa0` on 32 cores, three times each. T15 (`home-keepers --scale 0.4`), T16 and T30 ran side by side, on `1f68aea`.
The last rows are `shoot-week` with seed 1, 1,000 peers and 20 s of load, on `3b6a3b6`.

| | Measure | 0.2.0 | `2ad0fa0` |
| --- | --- | --- | --- |
| T15 | New 100 kB file beside a backlog of 400 clips, p99 | 728-865 ms | 720-786 ms |
| T16 | Sent for a 10-byte change | 439 B | 412 B |
| T30 | CUBIC: rate; median ping; edits, p99 | 90-95%; 65-67 ms; 104-189 ms | 88-95%; 57-65 ms; 92-123 ms |
| T30 | BBR: the same | **78**-97%; 60-61 ms; 105-204 ms | 84-97%; 56-58 ms; 81-113 ms |
| T1 | Small edits, p99 | 294-367 ms | 293-404 ms |
| T2 | Convergence of content | 1.12-1.24 s | 1.03-1.20 s |
| | CPU time of all peers | 343-362 s | 320-366 s |

## Saves on home links

A synced folder sends to 12 others, over uplinks of 20 Mbit/s with a 40 ms round trip (`pmesh-cluster bench T15`). The goal for each p99 is 1 s, and the links allow
0.22 s for the new file. All 13 peers and the link emulator share one VM.

| Receivers, and the other load | New 100 kB file: p50; p99 | 10 bytes in a 5 MB XML file: p50; p99 | Backlog, of the link's rate |
| --- | --- | --- | --- |
| Keepers; none (one run) | 0.31 s; 0.38 s | 0.23 s; 0.38 s | |
| Keepers; a backlog of 1,000 clips (11 of 14 runs) | 0.35-0.38 s; 0.66-0.92 s | 0.24-0.31 s; 0.36-0.56 s | 84-89% |
| The other three, all on one VM whose host withheld 14-40% of its CPU time | 0.37-0.45 s; **1.00-1.59 s** | 0.30-0.40 s; 0.52-0.68 s | 84-86% |
| The backlog with one save every 10 s | 0.34-0.36 s; 0.41-0.97 s | 0.27-0.30 s; 0.38-0.51 s | 91-93% (goal 90%) |
| The backlog with 20 ms added to each fsync | 0.55 s; 0.84-0.87 s | 0.47-0.49 s; 0.68-0.79 s | 87-88% |
| Followers; the backlog | 0.37-0.40 s; 0.63-0.79 s | 0.25-0.27 s; 0.36-0.52 s | 80-83% |
| Followers; 5,000 files of an offline holder | 0.30-0.33 s; 0.37-0.54 s | 0.19-0.22 s; 0.32-0.39 s | |
| Keepers; an import of 10,000 frames | 0.35-0.37 s; 0.70-0.82 s | 0.24-0.27 s; 0.43-0.63 s | 86-87% |

With keepers and the backlog, tuned Syncthing 2.0.15 (four runs) and release 0.1.0, run alternately with pmesh, both have a p99 above 126 s, with saves still missing
when the run ends. Their backlogs move at 14% and 61-70%.

On 13 separate two-core machines, with one run each and clocks that agree within tens of milliseconds:

| Keepers with the backlog | New file: p50; p99 | XML file: p50; p99 | Backlog, at the slowest and the fastest keeper |
| --- | --- | --- | --- |
| A save every 1.5 s | 0.35 s; 0.50 s | 0.22 s; 0.40 s | 86-89% |
| One keeper is killed meanwhile | 0.35 s; 0.53 s | 0.20 s; 0.29 s | 90-93% |
| A save every 10 s, to the other 11 | 0.33 s; 0.42 s | 0.20 s; 0.27 s | 95-98% |
| 20 ms added to each fsync | 0.53 s; 0.82 s | 0.41 s; 0.69 s | 89-93%, and more at the restarted keeper |

Other files beside the backlog, on one VM, with a save every 4 s (one run):

| Save | p50; p99 |
| --- | --- |
| 600 kB of new source text | 0.50 s; 0.91 s |
| 3,000 insertions in a 2 MB CSV file | 0.68 s; 1.32 s |
| 250 kB of new sound | 0.63 s; 1.14 s |
| A rewritten compressed project file of 500 kB | 0.73 s; 1.86 s |

A save of more than 1 MiB without a short delta travels with the footage, where one chunk takes about 8 s for each hop beside this backlog.

## Compression and deltas

A 10-byte change in a 2.5 MB XML file sends 412 bytes (T16, goal 10 kB). Syncthing sends 1,269 kB, and 0.1.0 sends 2,504 kB. Each mechanism was also measured
alone, in builds that omit the other:

| | Neither | Compression | Deltas | Both |
| --- | --- | --- | --- | --- |
| Sent for that change | 2,504 kB | 294 kB | 412 B | 412 B |
| Sent after inserting 1 byte in 512 MiB of random data | | 1.6 MB | | 537 B |
| CPU time to replicate 2 GiB of random data (median of five or six runs) | | 15.6 s | 14.9 s | 15.5 s |

Those CPU times vary by 10% or more between runs. In profiles, compression takes 0.8% of the time for random data (goal 3%).

| One run each | Stored, of its size | Stored and sent, over `zstd -3` (goal 1.2) |
| --- | --- | --- |
| Go source code; XML files of a Debian system | 26%; 20% | 1.01-1.02 |
| Generated CSV; sound; 8-bit frames | 29%; 82%; 59% | 1.01; 1.02; 1.09 |

## Costs of folders and reads

One or two runs each of `pmesh-cluster bench T17 T18 T23`.

| | Measure | Result | Goal |
| --- | --- | --- | --- |
| T17 | Read for a rename, `chmod` or extended attribute of a file (200 MB, `--scale 0.1`) | 400 MB | No content |
| T17 | Written by two peers for one changed byte, on XFS; on ext4 | 6 MB; 2 GB | The changed chunks, where the disk can clone |
| T17 | Read and written for 45 s of appends | 4.1x its size | 6x |
| T18 | CPU time of a new file beside 100,000 entries, over that beside 100 | 0.8-1.1 (7-9 ms) | 2 |
| T18 | An idle peer whose folder has 50,000 waiting files | **0.47%** of a core, after five minutes at 7% | 0.1% |
| T18 | An idle folder of 50,000 files beyond the watch limit, on Linux | 1.0%, after five minutes at 2.1% | 2% |
| T18 | Rescan of 100,000 files with 300 ignore rules | 1.0-1.5 s | 2 s |
| T23 | Fetched for 4 KiB of 500 MB; for `HEAD` | 2.2-3.1 MB; nothing | 3 chunks; nothing |
| T23 | Peak RSS with 200 stalled downloads; uploads | 327-350 MiB; 429-438 MiB | 512 MiB |
| T23 | Read on each keeper to evict 200 versions, over its stored bytes | 1.00 | 1 |

## Shared and distant links

Footage leaves through a router with a 1 s queue (`pmesh-cluster bench T30 T31`). The rate is of stored bytes, as a share of plain TCP on that path, with CUBIC unless stated. Each row is
the calmer of two runs on a machine with a load average of about 200, and 0.2.0 ran once on such a machine. In the other run it stalled the emulator for long periods, and the rates were 1 to 81%. Syncthing ran on idle VMs, and its edits had a p99 of over 39 s in every row.

| | Link | Rate | Median ping | 4 KiB edits, p99 | Goal | 0.2.0: rate, ping, p99 | Syncthing: rate, ping |
| --- | --- | --- | --- | --- | --- | --- | --- |
| T30 | 8 keepers, 20 Mbit/s, 40 ms | 87%; 94% sent | 64 ms | 167 ms | 85%, 100 ms, 250 ms | 84%, 62 ms, 244 ms | 14-19%, 929-951 ms |
| T30 | The same with BBR | 86%; 94% sent | 61 ms | 157 ms | | 89%, 72 ms, 275 ms | 14-18%, 124-136 ms |
| T30 | 8 keepers, 5 Mbit/s; bytes sent | 103% | 80 ms | 179 ms | 100 ms ping | 97%, 102 ms, 364 ms | 99-102%, 945-947 ms |
| T30 | 30 ms of jitter | 84% | 76 ms | 96 ms | 80% | 97%, 97 ms, 229 ms | 103-105%, 667-911 ms |
| T30 | Beside a TCP upload | **4%** | 871 ms | 1.0 s | 10% | 5%, 981 ms, 1.9 s | 12-23%, 920-944 ms |
| T31 | Round trip of 150 ms | 99% | 167 ms | 132 ms | 90% | 95%, 177 ms, 286 ms | 102-103%, 966-981 ms |
| T31 | Round trip of 600 ms | 85% | 641 ms | 815 ms | 75% | 89%, 623 ms, 849 ms | 101%, 1,070 ms |
| T31 | 1% loss, where CUBIC gets 2.4 Mbit/s | 100% | 44 ms | 96 ms | 90% | 101%, 44 ms, 398 ms | 73-97%, 45-51 ms |

Three devices share a 20 Mbit/s downlink with a 50 ms buffer, edits of 4 to 300 kB take 43% of it, and footage fills the rest. With BBR, the edits' p99 is 0.53 s and footage gets 44%.
With footage leaving too, that p99 is 0.49 s, and with twice the edits 1.7 s:

    go run ./internal/network/transport/linkbench -edit-rate 14 -buffer 50ms -round-trip 20ms -far-round-trip 75ms

| | Measure | Result | Goal | 0.1.0 |
| --- | --- | --- | --- | --- |
| T32 | Copies that the only relay uploads for each of 16 keepers | 1.03 | 1.15 | 1.59-1.67 |
| T33 | Three keepers on a LAN, author elsewhere: copies in; out | 1.09-1.17; 1.03-1.07 | 1.3 | 2.4-3.2; 1.3-1.5 |
| | Time until all 27 keepers have the file | 90-125 s | | 90-95 s |
| T33 | Author on that LAN: copies out | 1.06-1.08 | 1.3 | 2.7-2.9 |
| | Time until all 27 keepers have the file | 88-97 s | | 121-126 s |
| | 1 GiB to a second keeper on the LAN | 2.6-4.1 s | | 3.3-7.1 s |
| T15 | With 1 s router queues, p99: new file; XML edit | 539-546 ms; 360-492 ms | 1 s | |
| T15 | With 1% loss, p99: new file; XML edit | 821-1,041 ms; 363-443 ms | | |

The T15 rows ran with `--scale 0.4`, which has all 80 saves beside a backlog of 400 clips. That backlog got 81-83% of the link, and 63-64% with loss.

### Sixty peers on a mixed network

    pmesh-cluster generate cooperative --seed 1 --peers 60 --duration 120 |
      pmesh-cluster run - --output results --mixed-network --timeout 10m

Most peers are behind NAT, six share two LANs, half are paused, and a relay is killed while four clips spread. In one run each of seeds 1 and 2, small edits had a p50 of 89 and 81 ms and a p99 of 415 and 429 ms.
No answer was wrong, and claims converged in about 2 s. With storage format 3, the clips reached all keepers this long after the paused peers resumed, in three runs with the three seeds side by side on 32 cores:

| Seed 1 | Seed 2, whose author has a 5 Mbit/s uplink | Seed 3 |
| --- | --- | --- |
| **103**, 72, **98** s | **99**, 86, **107** s | 67, 84, 77 s |

The checker reports the bold ones as violations of P5's 90 s. The [journal](bugs/bug-slow-author-misses-convergence.md) has the causes.

### T14: 200 MiB to six keepers on 20 Mbit/s uplinks

    pmesh-cluster generate large-file --peers 7 --duration 85 |
      pmesh-cluster run - --output results --uplink-rate 20Mbit/s --uplink-delay 10ms

The last keeper was complete 13 s after the 85 s of load, against a goal of 20 s, which is 1.25 times one copy. Small edits meanwhile had a p99 of
93 ms, against 1 s. That is one run on five otherwise idle cores. In another run, 0.2.0 took 15 s.
Side by side at a load average of 150 they took 16 s and 14 s, and on an overloaded machine **47 s** and 22 s.

## A mesh that is mostly asleep

| | Measure | Result | Goal | 0.1.0 |
| --- | --- | --- | --- | --- |
| T19 | Two restarted peers among 600 exchange an edit | 1.76-1.78 s | 2 s | 11.5-15 s |
| T19 | `copies` there | **5.99-6.07 s** | 6 s | 32 s |
| T19 | Five of 600 peers that are cut off together exchange edits, p99 (one run) | **20.7 s** | 3 s | |
| T22 | A new project is readable, with 598 of 600 devices silent (one run) | 1.6 s | 2 s | |
| T34 | Traffic of an idle laptop after 40 of 50 members went offline | **53-55 MB a day** | 50 MB | 145-159 MB |
| P5 | 30 keepers converge after a partition of ten minutes | 0.08-0.12 s | 90 s | 0.25-0.34 s |

## Busy writers and large projects

Development builds of 0.3.0 ran the [workloads](../docs/cluster.md#workloads) for 12 s, with 1,000 peers on 32 cores. Rows with a figure for 0.2.0 ran alternately with it; the others are one run unless they have a range.
The [journal](thousand-peer-regression.md) has the causes of the misses.

| | Measure | Result | 0.2.0 | Goal |
| --- | --- | --- | --- | --- |
| T1 | `shoot-week`, small edits, p99, on a busy host | 385-**1,745** ms | 463-1,613 ms | 500 ms |
| T2 | `three-way`: p99; convergence | 355-447 ms; 5.4-6.2 s | 1.2-2.6 s; 4.3-5.0 s | 9 s to converge |
| T2 | `hot-folder`, once: p99; convergence | 780 ms; 6.0 s | 355 ms; 7.9 s | 20 s to converge |
| T40 | `retagging`: p99; convergence; CPU time for each delivered claim | 4.4-**6.6** s; 3.8-4.9 s; **450 µs** | | 5 s; 20 s; 120 µs |
| | `busy-client`; `idle-projects`; `shoot-week` at 200 edits a second, p99 | 0.76 s; 462-**509** ms; **6.1 s** | | 1 s; 500 ms; 2 s |
| T29 | 300 offline edits of one table | **51 s** | | 20 s |

`pmesh-cluster bench T41` ran once on five idle cores and tmpfs. Neither peer exceeded 452 MiB, or 444 MiB in [an earlier run](commit-fairness.md#results) with ten million files.

| T41, a million files | Result | Goal | Edits in another project, p99 |
| --- | --- | --- | --- |
| A new follower: its first listing; that and a file | 0.25 s; 0.62 s | 1 s | |
| It has caught up | 21 s | | 81 ms (goal 100 ms) |
| It returns after a fifth were overwritten | 7.7 s | 10 s | 133 ms |
| 70% are deleted | 30 s | | 190 ms |

## Large meshes and uneven load

Each row is one run. T21 ran on 8-core machines with a 40 ms round trip: `shoot-week` for 40 s on 51, of which three had only a peer that keeps everything, and
`hot-folder` for 30 s on 20. T20 ran for 10 s with 1,000 peers on one machine of 32 cores, which the writer shares.

| | Workload | Small edits: p50; p99 | Convergence | Goal |
| --- | --- | --- | --- | --- |
| T21 | `shoot-week`, 5,000 peers, 14,400 chunks/s | 149 ms; **1.42 s** | Claims 4.5 s, content **10.5 s** | 500 ms; 9 s |
| T21 | `hot-folder`, 1,000 peers | 118 ms; 218 ms | 4.8 s | 500 ms |
| T20 | `card-offloads` | 27 ms; 668 ms | 1.3 s | 1 s |
| T20 | `hot-folder-uneven` | 485 ms; **1.60 s** | 1.1 s | 1 s |
| T20 | `sequential-saves` | 11.4 s; **22.2 s** | 22.3 s | 1 s |

Only `hot-folder` had violations: each keeper had six claims more than the clients had requested, because its files then had names that are merged.
The sequential writer achieves about 190 of its 600 saves a second, so its requests queue. A card's own small files wait up to 3 s behind its clips.

## Compared with 0.1.0

The two programs alternate. The first six rows are of `shoot-week` at 1,000 peers on 32 cores, with seeds 1 to 3 and 20 s of load; no run had
a violation. T5 to T7 and T11 are five runs. T8 and T9 are three values of one run of each program at 10 million chunks, and their bytes are equal within 2%.

| | Measure | Format 2 | 0.1.0 | Ratio |
| --- | --- | --- | --- | --- |
| T1 | Small edit, save to readable, p99 (goal 500 ms) | 178-340 ms | 156-235 ms | 1.57 |
| T1 | p50 (goal 100 ms) | 15-19 ms | 15-17 ms | 1.04 |
| T2 | Convergence (goal 9 s) | 0.9-1.6 s | 1.0-1.8 s | 0.78 |
| T13 | Bytes received per missing byte (goal 1.25) | 1.15-1.21 | 1.21-1.26 | 0.94 |
| | CPU time of all peers | 278-322 s | 272-311 s | 0.98 |
| | Mean links under load | 19-22 | 25-29 | 0.72 |
| T5 | 20,000 files to a second peer | 0.78-1.23 s | 0.79-0.94 s | 1.06 |
| T6 | 2 GiB to a second peer | 3.5-8.5 s | 3.3-7.9 s | 0.95 |
| T7 | Sent after inserting 1 byte in 512 MiB | 537-576 B | 1.6-3.1 MB | 0.0002 |
| T8 | 100 differences (goal 100 ms) | 37-51 ms | 22-25 ms | 2.11 |
| T9 | Ingest by replication, 1,000 chunks/s (goal 20); the ratio is 2.03 at 1 million chunks | 62-101 | 128-134 | 0.61 |
| T9 | First read after SIGKILL (goal 2 s); peak RSS (goal 512 MiB) | 0.12-0.44 s; 477 MiB | 0.11-0.37 s; 452 MiB | |
| T10 | 50,000 claims in five shapes (goal 2 s) | 0.60-1.23 s | 0.61-1.14 s | 0.98-1.22 |
| T10 | 500,000 claims (goal 20 s) | 11.2-13.5 s | 8.4-13.6 s | 1.39 |
| T10 | Reads meanwhile, p99 (goal 5 ms) | **6-25 ms** | 6-33 ms | |
| T11 | Rejoin; with the index deleted | 0.07-0.27 s; 0.91-0.97 s | 0.06-0.17 s; 0.73-1.18 s | 1.14; 1.24 |
| | 20,000 files, folder to folder (six runs) | 3.1-4.0 s | 3.5-5.1 s | 0.84 |
| | 2 GiB, folder to folder (six runs; equal within the noise) | 7.2-14.3 s | 6.7-17.4 s | 0.96 |
| | Small edit, folder to folder, p99 | 69-71 ms | 64-73 ms | 1.05 |
| | Rescan of 100,000 unchanged files (goal 2 s) | 0.42-0.67 s | 0.67-0.82 s | 0.70 |

One short run each of format 2 at 1,000 peers also met T2 after a three-way partition (4.5 s), T3 (10,900 chunks/s with a p99 of 463 ms) and T12
(an idle peer has 12.6 MiB, 0.03% of a core, 46 B/s and 12.6 links).

## Small edits at 1,000 peers

From here on, the figures are of 0.1.0, and † marks those of its commit `d4e9904` or earlier. One machine, seeds 1 to 3, 60 s of load; no run had a violation. A `shoot-week` run has about 181,000 samples, 54,000 to 60,000
excluded pairs and no refused write. [pmesh-cluster](../docs/cluster.md) defines the workloads.

| | Measure | Result | Goal | Limit or ratio |
| --- | --- | --- | --- | --- |
| T1 | Small edit, save to readable, p99 | 166-302 ms | 500 ms | 6x the estimated 31 ms in which 32 cores deliver one edit to 1,000 peers |
| T1 | p50 | 13-20 ms | 100 ms | 3x the estimated 6 ms of three fsyncs and six hops |
| T1 | p99 in the 5 s after 20% of the peers die | 126-131 ms | 1 s | |
| T2 | Convergence of `shoot-week` | 1.2-1.5 s | 9 s | 0.015 of the promised 90 s |
| T2 | After a three-way partition: claims; content | 4.8-5.1 s; 5.2-5.5 s | 9 s | 0.06 |
| T2 | Of `hot-folder-split` | 12.2-13.3 s | 20 s | 0.14. The heal is 6.7 million claim applications. |
| T2 | Of `hot-folder` | 18.1-20.0 s | 20 s | 0.22. The heal is 8.3 million, and is bound by the cores. |
| T3 | New chunks a second, with a p99 of 145-243 ms (30 s runs) | 11,900-12,000 | 6,000 | 340 MB/s at seven copies. This is a lower bound, not a search. |
| T12 | Median idle peer, without [probes](../docs/protocol.md#neighbors): PSS; CPU; bytes sent. Among 30 peers on loopback, probes add 0.05% and **99 B/s** | 13.3-14.2 MiB; 0.04-0.05%; 37-39 B/s | 20 MiB; 0.1%; 100 B/s | |
| T12 | Mean links of an idle peer, without probes, which add 1.8 there | 13.1-13.2 | 20 | |
| T13 | Bytes received per missing byte | 1.15-1.17 | 1.25 | 1 |

Those `shoot-week` runs alternated with the baseline commit `1cbebc3`:

| Measure | Baseline | Ratio |
| --- | --- | --- |
| Small edits, p99 | 212-321 ms | 0.58 |
| Small edits, p50 | 18-23 ms | 0.86 |
| Convergence | 2.0-3.0 s | 0.56 |
| CPU time of all peers, now 817-950 s | 1,043-1,153 s | 0.86 |
| Bytes received per missing byte | 1.10-1.12 | 1.05 |

T1 needs the whole machine. On a busy host, where the VM's cores waited for 320 to 580 s in each run, the p99 was 0.8, 1.4 and 10.7 s.

Offered 30,000 chunks a second for 15 s (one run †), the peers slowed their writers to 21,200. The p99 was then 2.4 s for small edits
and 17 s for footage, and no peer exceeded 435 MiB of RSS.

### On 18 machines †

One run of `site-outage`: 1,000 peers on 18 six-core VMs in three sites, with round trips of 40, 80 and 120 ms. Packet filters
cut one site off from 20 to 40 s. Traffic between machines went through software tunnels.

| Measure | Result |
| --- | --- |
| Small edits, p50 and p99 | 58 ms, 252 ms; a p99 of up to 2.9 s in the seconds after the cut and the heal |
| Samples; excluded pairs; confirming reads; refused requests | 144,705; 94,671; 153; 19 |
| Convergence of claims and of content | 1.1 s, 2.5 s |
| New chunks a second; bytes received per missing byte; violations | 3,068; 1.15; 0 |

## Beside Syncthing and restic

The programs alternate on an idle machine whose disk writes about 4.5 GB/s. Syncthing is tuned. In T4 to T7 it also writes
ordinary files and pmesh does not; in the folder rows both do.

| | Measure | pmesh | Other | Ratio | Goal |
| --- | --- | --- | --- | --- | --- |
| T4 | 4 KiB edit among 50 peers, p99 | 11.4-12.7 ms | Syncthing 1.30: 32.9-34.7 ms | 0.37 | 0.5 |
| T4 | The same beside 300 new files/s | 13.4-15.0 ms | The idle figure | 0.42 | 0.5 |
| T5 | 20,000 files to a second peer | 0.85-0.98 s | 1.30: 13.0-14.1 s; 2.0: 91 s (one run) | 0.069 | 0.1 |
| T5 | Local `put` | 0.54-0.61 s | restic 0.18.1: 2.1-2.3 s | 0.24 | 0.5 |
| T6 | 2 GiB to a second peer | 2.7-3.0 s | 2.0: 3.6-4.0 s; 1.30: 5.3-5.6 s | **0.71** | 0.5 |
| T6 | Its CPU time | 13.6-15.2 s | 1.30: 11.2-11.8 s; 2.0: 12.4-14.0 s | **1.23** | 0.5 |
| T6 | Local `put`; its CPU time | 1.23-1.28 s; 6.4-6.6 s | restic: 6.0-6.3 s; 20-21 s | 0.21; 0.32 | 0.5 |
| T7 | Sent after inserting 1 byte in 512 MiB | 2.1-3.1 MB | 1.30: 0.57 MB; 2.0: 501-522 MB | About 4; 0.005 | 6.3 MB |
| T11 | Rejoin, on 8 cores | 0.07-0.11 s | 1.30: 2.7-2.9 s | 0.03 | 1 s |
| T11 | With the index deleted | 0.92-0.93 s | 1.30: 8.3-8.4 s | 0.11 | 10 s |
| | 20,000 files, folder to folder | 3.1-3.8 s | As in T5 | **0.27** | 0.25 |
| | 2 GiB, folder to folder | 4.4-4.6 s | As in T6 | **1.18** | 1 |
| | Small edit, folder to folder, p99 † | 67-69 ms | | | 500 ms |
| | The same beside 20,000 new files, on 8 cores | 324-374 ms | | | 500 ms |
| | Rescan of 100,000 unchanged files, on 8 cores | 0.84-0.89 s | | | 2 s |

T6 is bounded at 2.3 s by the put's pack writes and one connection's TLS. pmesh hashes each byte four times: to name it, after
writing it, before sending it and on arrival. The folder rows did not alternate with Syncthing. The [mount](../docs/mount.md) reads 940 to
1,040 MB/s sequentially † (`go test ./internal/interfaces/mount -run '^$' -bench Read`).

## The drive

Five cores. Reads are cold, at 1 Gbit/s and a round trip of 40 ms, in two or three runs. Writes are single runs on tmpfs. [The journal](drive-speed.md) has the method.

| | The drive | `rclone mount` |
| --- | --- | --- |
| First frame of a 1.1 GB clip | 0.43-0.46 s | 0.35 s |
| Seek | 0.32-0.35 s | 0.26 s |
| Received for `ffprobe` | 8.2 MB | 6.3-7.6 MB |
| Image sequence of 1.55 MB frames | 38-41 frames/s | 14 frames/s |
| `cp` of that clip, which `put` saves in 1.6 s | 2.6 s, and 1.5 s more until it is published | Not timed |
| Unpacking 10,000 files of 4 KiB | 22 s | 12 s |

## T10: 50,000 shuffled claims on one folder

| Shape | Seconds (goal 2) | Last 1,000 over first (1.5) | Read p99, ms (5) |
| --- | --- | --- | --- |
| Tags and files of one directory | 0.72-0.83 | 1.37-1.48 | **8-11** |
| One file | 1.02-1.10 | 1.34-**1.66** | **7-10** |
| One tag | 0.64-0.66 | 1.25-1.39 | **8-10** |
| 300 concurrent heads | 0.99-1.14 | 1.43-1.47 | **7-8** |
| A directory that 300 devices each created | 0.89-0.92 | 1.17-1.27 | **17-20** |
| 500,000 claims (goal 20 s) | 8.6-9.3 | **2.8-3.1** | **7-8** |

## T8 and T9: up to 70 million chunks

Two peers with stored 64-byte chunks, so that they fit on the disk, reconcile over sockets. The first two columns and the claims are
nine values from idle 8-core VMs. The last column is three values of one run on 16 cores, whose restarts overlapped a run of the test suite.

| | Measure | 1 million | 10 million | 70 million | Goal |
| --- | --- | --- | --- | --- | --- |
| T8 | No difference | 86 B | 86 B | 86 B | 150 B |
| T8 | 100 differences | 43-49 kB, 14-36 ms | 50-52 kB, 15-40 ms | 59-60 kB, 40-48 ms | 85 kB, 100 ms |
| T8 | 10,000 differences | 2.2-2.7 MB | 2.9-3.0 MB | 3.8 MB | 5.5 MB |
| T8 | 100 differences after a minute of ingest | 0.05-0.11 s | 0.12-0.33 s | 0.43-0.65 s | |
| T8 | That minute's 180,000 chunks as differences | 1.4-3.6 s | 5.6-10.4 s | 24-34 s | |
| T9 | Peak RSS | 442 MiB | 457 MiB | 484 MiB | 512 MiB |
| T9 | First read after SIGKILL | 0.05-0.46 s | 0.09-0.59 s | 1.1-**4.1** s | 2 s |
| T9 | Local ingest, 1,000 chunks/s | 131-192 | 129-179 | 103-108 | 20 |
| T9 | Ingest by replication | 124-168 | 109-209 | 78-84 | 20 |

| Claims, including their transfer | 100,000 | 1 million | 10 million |
| --- | --- | --- | --- |
| No difference | 0.6-0.8 kB | 0.6-0.8 kB | 0.2-0.8 kB |
| 100 differences | 53-69 kB | 77-82 kB | 102-109 kB |
| 10,000 differences | 1.6-1.7 MB | 1.7-3.4 MB | 5.8-5.9 MB |
| First read after SIGKILL; peak RSS | 0.1-0.3 s; 175 MiB | 0.05-0.5 s; 415 MiB | 0.2-0.5 s; 441 MiB |

## The pool

`pmesh-cluster bench T24 T25 T27` on 8-core VMs; [benchmarks](../docs/benchmarks.md) has the methods. Ranges cover three runs unless stated.

| | Measure | Goal | Figure | Verdict |
| --- | --- | --- | --- | --- |
| T24 | Fill of 40 hosts with three copies of every file on different members | 98% | 99.1 to 100% | Met |
| T26 | Moved when a host joins or is briefly away | 0 | 0 | Met |
| T25 | 8 hosts: repair, and its ratio to the time that the holders' uplinks need | 1.25 | 23 to 30 s; 1.28 to 1.47 | Missed |
| | Tuned Garage, with an operator's commands | Twice pmesh's ratio | 44 to 47 s; 2.47 to 2.75 | Missed: 1.9 times |
| | 40 hosts: repair and ratio | 1.25 | 16 to 22 s; 1.58 to 1.80 (2.8 to 3.7 of all uplinks together). Three traced runs on other VMs had 1.92, 1.96 and 3.59. | Missed |
| | Bytes received per lost byte, 8 and 40 hosts | 1.05 | 1.00; 1.02 to 1.07 | Missed in one run |
| | Edit p99 during the repair, 8 and 40 hosts | 1 s | 143 to 200 ms; 52 to 74 ms | Met |
| T27 | A follower reads a small file from 40 hosts: median; slowest of 15 | 320 ms and one chunk | 174 ms; 304 to 350 ms | Met |
| | 10 hosts, a million files, two runs: idle memory; peak | 512 MiB idle | 342 to 347 MiB; 558 MiB | Met |
| | Idle CPU there | 0.2% | 0.12% and 0.28% | Missed in one run |

Those figures are from 0.2.0. Single runs of 0.3.0 filled 99.9%, moved nothing, and had ratios of 1.42 among 8 hosts and 1.87 among 40. Garage ran alternately on the same VM, with equal uplink limits and a
42 to 45 ms round trip, driven by a script that is not part of this repository. It had 1 MiB blocks, eight resync workers and tranquility 0, and got
`layout skip-dead-nodes` and a `repair blocks` every 3 s.

T43 and T44 are single runs on tmpfs with 2 million files, side by side on 9 and 23 cores of a 32-core machine. In T44 a host therefore had a fifth of its claims at full size.
There it would have about 2.4 million, which T43 approaches.

| | Measure | Goal | Figure | Verdict |
| --- | --- | --- | --- | --- |
| T42 | `shoot-week-hosts`, 1,000 peers on 32 cores, with profiling: p99, and that of `shoot-week` without | 1.5 times | 2.5 s; 0.37 s | Missed: the machine is saturated |
| T43 | Placing a backlog | 5,000 files/s | 8,400 | Met; not run with 3 million |
| | SIGKILL just after it, and a start: CPU time; what another host receives | 2 s; 100 kB | 1.8 s; 107 kB | Met; missed |
| | The purge of a 20 MiB clip: CPU time on a holder; on another host | 1 s | 0.22 s; 0.03 s | Met, except for the first after a crash |
| T44 | A host's share of the claims: median; largest | A third | 24%; 35% | Missed by the largest |
| | Peak memory of a host, there and in T43 | 512 MiB | 446 MiB; 455 MiB | Met at this size |
| | `health` of 200 projects | 2 s | 0.03 s | Met at this size |

### Losing a third of the machines

Twelve one-core VMs each lent 4.6 GB to a project of 11 GB, which its writer had evicted. Four of them were destroyed, 130 s apart, while the writer
saved two files a second. Two meshes shared the machines, and both ended 90% full.

| | Lost per host | Until all copies existed again | Read back by a new follower |
| --- | --- | --- | --- |
| Each host is revoked | About 3 GB | 6 to 15 s | All 5,141 files, exactly |
| No command, with `repair_after = "30s"` | 2.4 to 3.3 GB | 35 to 46 s | All 5,411 files, exactly |

## T28: merges from public histories

`PMESH_MERGE_HISTORY=CLONE go test ./internal/model/textmerge -run '^$' -bench GitHistory -benchtime 1x` replays every text file that both parents of a
merge commit changed. The goal is as many clean merges as `git merge-file`, and its bytes in 99% of the files that both merge.

| Repository | Files | pmesh merges | git merges | Equal bytes where both merge |
| --- | --- | --- | --- | --- |
| `progit/progit2` | 177 | 149 | 147 | 141 of 141 |
| `rust-lang/book` | 352 | 251 | 251 | 242 of 242 |
| `citizenlab/test-lists` (CSV) | 692 | 641 | 393 | 388 of 388 |

Twenty files merge only with git. In four, its result repeats a value in a first column that was unique. The others fall under the [rules for ambiguous changes](../docs/documents.md#what-merges).

## The log

Among a million claims, a page of 100 changes takes 1 to 6 ms for a project, 0.5 ms for a file and 37 ms for the oldest directory of 1,000 files
(goal 100 ms). For the oldest directory of 25,000 files it takes **666 ms**. These are means of five calls without HTTP, on a loaded 32-core machine:
`go test ./internal/model/namespace -run '^$' -bench BenchmarkLog`.

## T29: 300 offline edits of one table

Each peer changes its own row of a CSV file with 5,000 rows (300 kB) while it is paused. The time runs from the reconnection until every
peer serves one file with all changes. The goal is 20 s and at most 600 merge claims. **The time goal is not met reliably.**

| Peers | Hardware | Time, three runs | Merge claims |
| --- | --- | --- | --- |
| 300 | 30 VMs with 8 cores | 19.7, 20.3 and about 34 s | 1-2 |
| 300 | 15 VMs with 8 cores | 30, about 40 and about 44 s | 1-2 |
| 100 | One VM with 8 cores | 17, 26 and 29 s | 1-2 |

The last row is `pmesh-cluster bench T29 --scale 0.3334`. That benchmark uses one machine, so the other rows repeat its steps through the
CLI and the API; "about" is the time of the last merge claim. They do not include the limit on dials while content of many authors is missing. The merge itself takes about 2 s. Most of the rest is CPU time for every keeper
to fetch and store all 300 versions, at about 14 ms each. On a single VM with 8 cores, 300 peers do not finish within 6 minutes.

## Commands on a million files

On 8 cores, the median command on one entry takes 15 ms with 2,000 files and 14 ms with a million, and the median route 1.6 and 1.4 ms.
Among a million files, `find --name` takes 13 to 28 ms, `evict` of one file 20 to 41 ms, and `project drop` 56 to 66 s.

Two costs grow with the project: `evict` reads a row for each version that the device has not fetched, about 1 µs each, and
freeing the cache reads the claims of the projects that may have one. [journal/million-files.md](million-files.md)
lists every command.

## Pruning and purging

`go test -run NONE -bench PruneBesideEdits -benchtime 1x ./internal/archive/purge` prunes 100,000 versions of 2 kB from three keepers in one process,
with a `purge_delay` of 2 s. Meanwhile the administrator keeps saving a small file, and each save is timed until another keeper can read it.
These are the ranges of three runs on an 8-core AMD EPYC virtual machine. *Before* is the 10 s that start 3 s after the versions were written.

| | 10 files | 1,000 files |
| --- | --- | --- |
| `prune --yes` returns | 1.7-2.3 s | 2.2-2.7 s |
| All three keepers have deleted the bytes | 9.0-14.1 s | 10.5-12.6 s |
| Edit, median: before / during | 9.6-9.7 / 9.6-10.5 ms | 9.4-9.7 / 9.6-10.0 ms |
| Edit, p99: before / during | 31-56 / 29-59 ms | 36-70 / 36-37 ms |
| Slowest edit: before / during | 95-160 / 41-99 ms | 127-205 / 55-66 ms |

On one peer with 100,000 small files, `du` took 1.5 s, the preview of `purge` 2.0 s and `purge --yes` 3.8 s (one run on a busy 32-core machine).
A purge, unlike a prune, delays the requests in its project until its versions are hidden.
