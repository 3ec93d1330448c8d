# Groups of hosts, and hosts off the path of edits

## Problem

Every host followed every project and stored the holding records of all hosts. In `households` at full size (600 peers, 140 hosts) a host of
0.2.0 used 32% of a core and had 92 links, and all hosts together received 763 kB of control traffic for each edit. With 200 hosts among
1,000 peers, four of five setups never ended, and a deadlock in `answerHealth` was suspected.

## The stalled setups

I reproduced one with 0.2.0 and took goroutine dumps. For a minute hosts had 210 links, because each probed every host whose log it lacked.
After that all peers were idle, with 12 to 19 links on a host, and the setup still did not end. Exactly one peer had a request open, a different one
each time. Each `status` took 0.28 s: it asked a host for the summary, and the host counted all 201 projects again, in 13 rounds that each waited
20 ms for its ingester. The runner asks 1,000 peers in sequence, so one pass took 280 s. There was no deadlock, and no lock of replication was involved.

A host now answers from its cache and refreshes in the background. It takes the summary from one of the first three hosts, so one host asks
the groups. A count no longer waits for the ingester unless claims are queued.

## Choosing a group

The first design chose about 16 hosts by rendezvous hashing. A simulation of the host-to-host links (50 seeds) ruled that out, because independent
groups share no links, and the goal is 30 links with a base of 14:

| Groups | Links, 140 hosts and 61 projects | Links, 60 hosts and 200 projects | Share of the projects there: median; largest |
| --- | --- | --- | --- |
| Rendezvous, 16 hosts, three rings as in 0.2.0 | 29.4 | 43.7 | 27%; 34% |
| The same with one ring | 11.5 | 21.4 | 27%; 34% |
| The 16 hosts after the project's id, linked to the next and the fourth | 4.6 | 5.6 | 27%; 39% |
| The same with 14 (chosen) | 4.5 | 5.6 | 23%; 35% |

Consecutive hosts cost an uneven share, since gaps between ids vary, so the group has 14 hosts. Starting the run at a rendezvous winner would even that
out, but a join would then replace whole groups, and copies never move.

Each host decides alone whether it serves a project, and says so in its claim. The others read only claims and records, so no agreement is needed.
A host that is not chosen announces that it is surplus, and is then the last choice. The first design had it refuse new copies until asked; a last
choice has the same effect without a request. It departs only if it has no copy and the hosts *before it* suffice, so two never rely on each other.

Hosts that join together would each be chosen for everything at first. So a join waits until no offer has changed for 5 ms for each device.

`placement/group_model_test.go` runs these rules with stale views, partitions, purges and leaving hosts: 200 seeds settle with all copies and
without flapping. I wrote it after the code, not before. It is seeded, not exhaustive, and omits reservations, handoffs and subscribers' requests.

## When a group grows

A group asks further hosts only while versions wait. Without that condition, every project of a pool that is 75% full would spread to all hosts.
The simulated fill of 40 hosts (10 seeds, with 1 and 50 projects) depends on how much room makes a host count as open:

| Open with | Least fill | Hosts in a group at 80% full, 50 projects |
| --- | --- | --- |
| 1/16 of its capacity | 96.9% | 14 to 24 |
| 1/8 | 98.1% | 15 to 24 |
| 1/4 (chosen) | 99.1% | 20 to 27 |

Late recruits leave the last room on too few members, and a handoff does not repair a shared member. With real processes, `pool-fill` reached
99.9% and moved nothing (one run).

## Control traffic and links

Members announce claims to hosts every 3 s. The batch is on the sender's side, because a delay on the host saves no packets. Before, every member linked to a host
for each project, about ten links for each host; now only the last few of each connected set do. A host fetches small versions from one linked keeper, without a search or a reservation.
The pool still asks who has a large or scarce version before it reserves room, because a download of an unavailable one would block that room.

Counting messages by type in a run of 200 peers, on an overloaded machine, found two mistakes of mine:

- Notifications were 17 kB for each edit, because every record crossed every link of its group. Routine records now take only the ring.
- An edit that was 0.5 s late made its keeper locate it and link to the hosts, which get edits last. More links made more edits late. Unless a read waits, the pool
  is now asked only after 4 s. A host's own stalled copy no longer opens a channel to every subscriber.

## Figures

`households` at full size, one run of each; the last is before two small changes. Other work changed the transfers in between, so the gains are not the pool's alone.

| | 0.2.0 | Groups | With the fixes above | Goal |
| --- | --- | --- | --- | --- |
| Median host: CPU; links | 32%; 92 | 16%; 56 | 13%; 48 | 6%; 30 |
| Control traffic of all hosts for one edit | 763 kB | 1,104 kB, in a congestion collapse | 231 kB | 20 kB |
| A clip is on three hosts: half; 90% | 241 s; 407 s | 171 s; never | 124 s; 181 s | 200 s; 300 s |

The first two goals are missed. Two thirds of the hosts also keep projects, and are the preferred forwarders of their households, which these figures include. During the load,
the 46 hosts without such a project had a median of 6.6% and 35 links, against 1.6% and 14 for comparable devices that are no hosts. About 12 of those links carried under 30 kB in all,
against 4, and I did not find what opens them. The control figure counts every byte that is not content, also the flooded claims of kept projects. In a run of 150 peers, a host that
keeps nothing else received 3 kB/s of notifications, 2 kB/s of claims and 1 kB/s of announcements. At 35 hosts and 10 edits a second, that alone is 21 kB for each edit, before framing.
Records that carry no summary, and claims that are pushed around the ring without announcements, are the next savings.

Single runs of the pool's benchmarks, each beside 0.2.0 on one overloaded machine:

| | 0.2.0 | Now |
| --- | --- | --- |
| Repair among 40 hosts, and its ratio to the holders' uplinks | 18.7 s; 2.33 | 20.6 s; 1.99 |
| The same among 8 | 25.6 s; 1.37 | 29.5 s; 1.60 |
| A follower's read from 40 hosts: median; slowest | 175 ms; 211 ms | 180 ms; 1,074 ms |

The slowest read waited 0.5 s for an offer before it asked the pool, which it now does at once if the project has no keeper (487 ms among 8 hosts, from 839).
A later run among 8 hosts had a ratio of 3.44, and its lost host had held a third of its share. Any large file then preferred hosts that were measured as fast, also in a repair, and links are
measured at different times. Now only new files avoid hosts that are known to be slow. The next run took 20.6 s, with a ratio of 1.23 and a slowest read of 193 ms. Its hosts received only
0.90 bytes for each lost one, so some files probably had a fourth copy: takers change when a link class or the first copy arrives, and two hosts can act on either side of that. I did not confirm it.
Groups fill their first hosts to 100% while later ones are
nearly empty, so a repair has fewer receivers, and the edits of a full host's files go to other hosts.

With 1,000 peers on 32 otherwise idle cores (one run each, 30 s of load), `shoot-week-hosts` subscribed in 77 s and ended without a violation. Its p99 was 958 ms against 307 ms for `shoot-week`, which misses
the goal of 1.5 times. Its peers used 827 s of CPU time against 552 s, so the machine had little idle time. On an overloaded machine the same setup had not ended after three minutes: hosts' claims then arrive
further apart than the wait of a join, and hosts join too many groups.

60 seeds of `pool`, 42 of `mixed`, 30 of `pool` with 24 hosts in a project, and 8 of `faults` with 22 hosts ran without a violation, spread over three builds.

## Private projects

A host that loses access gets no more records, so it would wait forever for the others to take its copies. It plans as a group of one, and frees by live confirmations alone.
The others keep it as a leaving host outside the ring. My first version relied on its log to find sources, but nobody probed a linked host, so they now also ask it like a keeper.
It gets no purge list either, and kept exactly the purged bytes, until the others' answer "erased" could stand in for a confirmation.

## Open

- A departing host whose drop is refused follows the project until a retry succeeds. The retries end with the process.
- A subscriber that asks for a host during a partition gets one without records, which copies whatever it can reach.
- Groups ask for hosts by number and member, not by physical disk.
- `pool` gives a project at most 16 hosts. I ran it with 24 by raising `maxPoolGroupSize` to 27.
