# Where a host's bytes, links and CPU time go

## Problem

In `households` at full size the median host used 13% of a core and 50 links, and all hosts received 255 kB besides content for each edit. The goals are 6%, 30 and 20 kB.
They are still missed: a run with the first change below had 12.7%, 48 and 256 kB. The pool's own messages turned out to be a small part.

## At full size

That run had 600 peers, 6,000 edits, and 289 s from the load to convergence. The figures are medians of the devices that were never restarted.

| Device | Count | Content received; sent | Other bytes received | CPU | Links |
| --- | --- | --- | --- | --- | --- |
| Host that also keeps a crew's project | 93 | 352 MB; 284 MB | 9.5 MB | 15.0% | 51 |
| Other device that does | 120 | 95 MB; 34 MB | 5.4 MB | 8.2% | 27 |
| Host that keeps only the common project | 46 | 25 MB; 33 MB | 4.1 MB | 6.8% | 36 |
| Other such device | 187 | 9 MB; 1 MB | 1.8 MB | 2.0% | 15 |

A linear fit of the other bytes to the content splits the 256 kB:

| Part | For each edit |
| --- | --- |
| 1.2% of the 60 GB of content that hosts receive: framing, and blocks of canceled transfers | 120 kB |
| What a device that is no host receives too, 2.9 MB each | 65 kB |
| Hosting, and forwarding for the household, 3.3 MB each | 75 kB |

So a host that did no hosting at all would miss the goal nine times over, and the median host's CPU goal is below what a keeper uses.
The limit of hosting itself is about 5 kB: a claim of 300 bytes and three entries of 17 bytes, for each of 14 hosts.

## By message and by cause

Temporary counters in `households` with 150 peers, 35 hosts and 20 edits a second, over 30 s with footage. The machine had a load average of 80 to 200, which raises the searches. Each column is one run.

| kB for each edit, all hosts | Before | With batched records |
| --- | --- | --- |
| Blocks of messages that had not ended | 44 | 72 |
| Live claims of the projects that hosts keep or follow | 13.7 | 14.2 |
| Holding records | 8.6 | 5.9 |
| Claims for devices that only host: announcements, requests, replies | 6.6 | 7.2 |
| Block headers, probes and acknowledgments | 3.5 | 3.1 |
| Address records; watches | 3.3; 1.4 | 2.0; 2.2 |
| The rest, mostly TLS, stream framing and handshakes | 38 | 36 |
| Notifications; planner steps, each second on a host | 10.7; 11.1 | 4.9; 5.6 |

| Links of a host, before | Mean |
| --- | --- |
| Selected by neither side, and waiting 10 s for their close. Most were dials beyond a ring's first successor. | 13 |
| To peers that were down at some time, so without a cause | 7.4 |
| The groups' chords, their keepers, and members that link to a host | 8.4 |
| Parents, standbys and children of the push trees | 6.6 |
| The catalog's rings; those of its own projects | 5.0; 2.5 |
| Holders of the copies that it takes | 4.1 |
| Other downloaders of a clip; searches | 2.7; 1.6 |

Of a host's CPU time, the connections' two loops took 28%, Go's scheduler 14%, the planner 8.5%, notifications 7% and commits 6%.

## Changes

- **Routine records are signed up to 6 s apart,** and wake no planner. A record had carried 1.3 entries. The copy is held at once, and its queue item stays until the record exists, so a crash loses nothing.
  Heartbeats take only the ring, and an edit of up to 3 MiB needs no search. The cost is that a lost host is probed after about 22 s and not 16.
- **The end of a first copy is routine too,** because its reservation already counts. Half of the flooded records had been duplicates. I did not measure this alone.
- **Records obey `limit`.** Each side sizes a pull by its token bucket, and an empty response says that more remain. Waiting inside the call would have run into its timeout. Only its two halves are tested, since loopback has no limits.

## Even fill, and needless copies

A host without a quarter of its capacity free now has a lower weight. The simulation, with 6 to 10 seeds:

| Weight | Hosts over 94% when the pool is 60% full: 40 hosts and 1 project; 200 and 200 | Mean group at 80%, 200 projects |
| --- | --- | --- |
| 1 | 18 to 22; 54 to 81 | 22 to 38 |
| 1/4 | 15 to 19; 33 to 58 | 23 to 38 |
| 1/16 (chosen) | 2 to 4; 9 to 22 | 28 to 46 |
| 1/64 | 0; 1 to 6 | 32 to 54 |

The simulation has no delays, and missed two faults that real processes showed:

- `pool-fill` fell to 93.5%, with 3.23 copies of each file. When a host's weight changed, others repeated the small copies that it had not announced.
  Those are now at most 1/1024 of its capacity, which gave 99.9% and 3.00 (one run).
- A repair among 40 hosts had not ended after 43 s. I assume that the few open hosts took all of it, so a repair now ignores the weight.
  The next run, on another machine, took 22.5 s, which is 1.87 times what the holders' uplinks need. Its fullest host was still at 99.8%, in a pool that was 80% full.

For large files, a host cancels its reservation if enough better ranked ones exist. `pool-repair-8` then had 3.00 copies, and received 1.00 bytes for each lost one.

## A backlog

400,000 files, with five peers on five idle cores, one run each:

| | Files a second | A holder's CPU time for a file | The purge of a clip, on a host without it |
| --- | --- | --- | --- |
| Before | 3,190 | 391 µs | 5.2 s |
| Rows in key order through one iterator, changed rows passed to the planner, no fold lookup, chunks resolved in batches | 4,960 | 260 µs | |
| A sweep only after an aborted write, a crash or a loss | | | 0.06 s |

With two sets of downloads in flight, 2 million files on nine cores took 8,400 a second. Compactions are now a third of the CPU time.
The absence of aborted writes is kept in memory, and saved at a clean stop together with the store's size. A marker before each write would have needed a flush of the index.

## A slow disk

One of five hosts had 60 reads and 60 writes a second (a loop device with a block I/O limit), and its files left the page cache four times a second. 200,000 files were imported, and another host was lost halfway.

| | Until all files had three copies |
| --- | --- |
| Before | Not within 335 s. The slow host stayed the taker of its share, and had 2,353 of 150,000 files. |
| A host that is 20 s behind with its claims is the last choice | Not within 250 s. Its planner spent minutes in one batch of holds, and so never said that. |
| Holds also end after 0.5 s in each step | 90 s |

That host itself stays slow, because each file costs several reads of 8 KiB at random keys. After a restart it answered in 5 s, and did not count its project within 100 s. It needs larger reads of cold tables.

## Next

- `shoot-week-hosts` at 1,000 peers still saturates 32 cores: 381 s of CPU time against 226 s, and a p99 of 2.5 s against 0.37 s. Only the first of these single runs was profiled, which slows it. The planner was 4% of its time.
- Claims could travel around a group's ring without announcements, which would save about 3 kB for each edit.
- A host's stalled copy still links to the author, although a keeper is linked.
