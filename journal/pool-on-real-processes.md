# The pool on real processes and machines

## Problem

The pool's capacity and repair had been simulated, and run with at most ten hosts on one machine. This entry covers the first benchmarks,
a trial by a model that saw only the docs, and what they changed. docs/performance.md has the resulting figures.

## A full pool keeps its third copies

Two rules conflict for a file that is saved into a full pool: each file gets one copy before any gets three, and no freeing takes a version
below its number of copies.

| Option | Consequence |
| --- | --- |
| Free third copies for new files | A laptop evicted its file because three hosts confirmed it. Any member could then lower that to two by saving a large card. |
| Keep 1% of the capacity for first copies | It fits within T24, but only delays the same state by 3% more data. |
| **Free nothing, and report it** | Chosen. The new file stays on its author's device, where `evict` refuses it. `health` names such files, `status` and `/metrics` count them, and they get the next room. |

The first two were not built. So "one copy first" holds among the files that wait at the same time.

`TestFullPoolGivesEachFileOneCopyFirstAndRecoversWhenHostsJoin` had failed once, and its output was not available. It passed 240 repeats, 140 of them with
14 processes on one core. By reading, a host whose capacity was raised trusted a one-second timer to have brought it all claims and the others' room.
It now also syncs the catalog and its projects and pulls its neighbors' records. That this was the cause is an inference. Records that take over
a second to arrive can still give one file a second copy before another has its first.

## Faults

| Fault | Found by | Test | Seen to fail without the fix |
| --- | --- | --- | --- |
| One host with a full disk kept a member's claims from all other hosts | The trial | `TestHostWithAFullDiskKeepsNoClaimFromTheOthers` | Yes |
| Hosts kept and repaired erased versions | Known | `TestPurgedVersionIsRepairedDuringItsDelayDroppedAfterItAndCopiedAgainAfterACancel` | In the trial only |
| "No reachable device has" a file whose hosts were waiting to release it | The trial | `TestCopiesThatWaitForTheirReleaseAreNotReportedAsLost` | In the trial only |
| A restart behind a partition was taken for a clone, and the host then took no copies | 3 of 200 seeds | In package transport | By those seeds |

For the first, a second ring link from every member would have doubled the hosts' member links and still failed with two full disks. The full host
now redirects its neighbors, which costs nothing otherwise.

Not fixed: a host reserves a version's whole size. Hosts of 60 MB that hold a 30 MB file refuse a 100 kB append to it. Knowing the real size needs
the tree's nodes before the reservation, and the other hosts could no longer predict who takes the version.

The checker saw a host's frees only through the final state. It now reads every file from the full and the leaving hosts five times a second during
the load, and asks all other peers when one disappears.

With the clone fix, the same seeds, 15001 to 15200 at 20 to 40 peers, had no violation, and 1,399 copies disappeared in them (lost disks included).
At 1,000 peers the workload needs one machine, and the largest had eight cores, at a load above 1,000. Seeds 15301 and 16035 had no violation. Seeds 16222 and 16223
ran on VMs half as fast, and had 42 and 29, all of them restarts that exceeded their timeout. Those four preceded the clone fix. After it, seeds 17034 to 17036 had none.
Such a run completes only 150 to 300 saves, so it is weak evidence.

## T25: missed

| Hosts | Repair | All uplinks together need | The holders' uplinks need |
| --- | --- | --- | --- |
| 8 | 25.8, 29.8, 23.1 s | 17.6, 22.9, 17.0 s | 17.6, 23.3, 17.8 s |
| 40 | 16.0 to 22.1 s | About 6 s | 10 to 12 s |
| Garage, 8 | 46.7, 43.5, 47.4 s | 17.0, 17.6, 18.4 s | |

I first compared with all uplinks together, and got 3.3 at 40 hosts. But only two hosts can send a given file, and a 50 MB file alone takes them 10 s.
The benchmark now also computes the best split of each file among its holders. What remains is 5 to 10 s, whatever the size of the pool. My guess is the
order: receivers fetch small files first and do not know each other's sources, so the largest files start late, on holders that may be busy. Largest first
would shorten the end, but leave more files short for longer. [Where the time of a repair goes](repair-time.md) has the profile and the attempts.

## T27 with a million files

I expected 446 MiB at 200,000 files to grow past the goal. It did not: the rows were already in the index, whose cache and tables are bounded.
Idle memory is 347 MiB at a million.

The author's profile showed single requests and watches instead of batches. The fetcher asked a random neighbor for each small file, although the planner knew
the holders. Passing them on cut the placement from 1,258 to 955 s (one run each, on two VMs), and from 90 to 76 s at 200,000 files.
Idle CPU was 0.12% and 0.28% in those runs; an 11 s profile of an idle host at 200,000 files had no sample.

## T27 with 200 hosts: missed

One run each, 1,000 peers on 72 cores:

| Build | Edit p99 | CPU time | A host's links | Received and not stored, per claim | Idle CPU |
| --- | --- | --- | --- | --- | --- |
| No hosts | 78 ms | 1,368 s | 20 | | |
| 200 hosts | 30,495 ms | 5,167 s | 92 | 2.0 kB | 2.0% |
| The summary comes from one host | 1,315 ms | 3,652 s | 45 | 1.5 kB | 0.27% |
| Planner steps are 13 times further apart | 1,076 ms | 3,405 s | 48 | 1.5 kB | 0.27% |

Each `status` request sent one health request for each of 201 projects, and the runner polls `status` as an open web page does. Slow answers were then hedged
to further hosts, each with a TLS handshake. After that fix the planner took 20% of all CPU time and applying records 8%, most of it signatures.
Larger batches gained only 7%, less than I expected.

The limit here is the machines. Each host adds 10 s of CPU time for 4,675 claims, or 2 ms a claim: a sixth of a core, but 34 of the 72 cores for all of them.
With a machine for each host the latency may be much nearer the goal; that was not measured. Next to try: only the first-ranked hosts of a tree examine it
and probe for it, since all 200 do so now.
