# A host that rescans nothing

## Problem

With a million files, a host of 0.2.0 spent 55 s of CPU time on a restart and sent 17 MB to each other host. A purge of one file cost it 112 to 132 s,
any catalog claim 1.2 s, and a backlog was placed at 575 files a second. Each had one cause: the rows were a cache that nothing proved current, so every doubt ended in a scan.

## Decisions

**A queue in the index, instead of rows in the claim's batch.** Writing the rows there would put four lookups for each file on the commit path, under a second lock.
The batch of a claim, hold or erasure now writes one queue row, and the consumer deletes it after its own rows. The index loses only whole suffixes of its batches,
so a crash repeats work and omits none. Comparing fingerprints at the start would have been simpler, but rescans after every crash.

**Logs that branch, instead of a hash of the set.** The first plan let a new epoch state the hash of an unchanged set. After a crash the set usually differs by a few trees,
and that would send the whole snapshot. Now each stored record keeps the states that it replaced. A host that has lost a tail names an earlier parent, and the others undo the tail.
A seeded test restores random backups while observers relay partial logs. It needed one more rule: an observer that lacks the parent discards its log and pulls the snapshot.

**Classify rows when they are written.** A row is covered if enough staying hosts hold it, and each project has counts and a list of the other rows. All rows are read again only when a holder
stops counting, which affects a fifth of them anyway. Counts for each set of holders would also answer `--without`, but cost an index entry for each change of a row.

**Losses apart from frees.** Any removal of a blob, a cache eviction included, used to start a new snapshot. `Store.LossEpoch` counts only those that nobody asked for.

**A backlog is walked with a cursor,** once for each class of candidates, and not scanned again for each 2,048 that are placed.

## Figures

One project of a million files of 100 bytes, an author, three hosts that hold everything and one that holds nothing, on tmpfs. Single runs on a 32-core machine with
a load average of 250 to 600 from other work, which inflates CPU times and makes rates a lower bound. The figures of 0.2.0 are from other runs.

| | 0.2.0 | Now | Goal |
| --- | --- | --- | --- |
| A restart, also after SIGKILL: CPU time; received by each other host | 55 s; 17 MB | 0.15 to 0.18 s; 5 to 6 kB | 2 s; 100 kB |
| A catalog claim, CPU time | 1.2 s | 10 ms | 50 ms |
| The purge of a small file: on a holder; on another host | 112 to 132 s | 0.8 to 1.4 s; 0.1 s | 1 s |
| The purge of a 20 MiB clip: on a holder; on another host | Not measured | 0.1 s; 10 s | 1 s |
| `health` | 0.7 s | 0.04 s | 2 s |
| Placing the second half million | 575 files/s | 3,300 files/s | 5,000 |
| Peak memory | | 450 MiB | 512 MiB |

The steps, each by itself:

- The first version placed 2,200 files a second, at another load. The planner spent 45% of its time asking the fold whether candidates were current, most of which it then dropped, and 20% waiting for the
  ingester's batches of 1,024. Late lookups and batches of 256 gave 3,300.
- A purge first cost a holder 5 to 8 s, all of it for rewriting one pack of 800,000 records. Small packs now end after 65,536.
- A host without the file spent 1.1 s marking its missing versions, twice. The marking is now skipped if no candidate is stored.

An upgrade of 20 hosts of 0.2.0, one by one, kept all 6,003 copies and moved none. It works because the old rows keep counting until each host's first new snapshot has ended.

[A later entry](host-costs.md#a-backlog) removes the lookups of placement and the sweep of a purge.
