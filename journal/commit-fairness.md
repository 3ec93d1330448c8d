# Keeping saves and edits out of other work's way

## Problem

While a new follower caught up with a million files, its edits in another project had a median of 1.6 s. Under overload, saves had blocked for minutes on the fetcher's mutex.
A keeper that one project had filled took no edit of any other.

## What a save or an edit waited for

| Wait | Now |
| --- | --- |
| A group of up to 64K records, whatever their operations: 6 MiB of import claims could be one group | Groups are bounded by the measured index time, 25 ms or four fsyncs. Flows share a group by their work, and light flows get groups of their own for up to half of the work. |
| The completion of received claims, and the report of missing trees, took the engine's and the fetcher's mutex inside the commit loop | They run on a queue of the engine. |
| The push took both mutexes on the goroutine of the save | The save only queues its claims. Catalog claims are still pushed at once, so that a revocation leaves before its links close. |
| The indexer queued behind every download for the completeness tracker's mutex | Downloads first take a second mutex, so at most one is ahead. |
| The commit loop slept while Pebble's compactions were behind | Only flows with a backlog wait there. Light ones go on up to twice the bound. |
| At 6 MiB of unstored claims, no link was read | Requested claims have credit for each project. A pause message was rejected, because loopback delivers megabytes before it arrives. A byte limit in the request would repeat up to 128 KiB of refs for each MiB. |
| Replies of a catch-up went in the control class, ahead of every edit on the uplink | Outside the LAN they rank after edits. Progress within such a message is invisible to the requester, so empty replies keep its timeouts from firing. |
| One claim of 1 MiB, which cannot be split: 2,000 new files or 13,000 deletes | Commands end a claim at 2,048 operations. Existing claims stay as they are. |
| `reserve` | Current files of up to 1 MiB may use an eighth of what is left of its upper half, for each project. The shares are in memory; taking them from what is left keeps restarts from exhausting it. |

## The cost of large claims

A profile of the catch-up had half of the commit loop in two single lookups for each chunk; they are now two sorted lookups for each claim. The fold prefetched only for 128 *claims*, so
never for an import or a delete, whose rows it then read one by one in random order. A scan that loads the fold's filter could read 450,000 keys inside a commit, and now reads 65,536.

## Results

One author and one follower on loopback, with files of 100 bytes. A client saves 1 kB every 100 ms in another project, and the follower's API is polled for it. Each cell is one run on a shared
32-core machine with a load average of 100 to 600, so differences below a third are noise. The first column is from an earlier, separate measurement.

| A million files | `8402b36` | Bounded groups and credit | Also shorter claims and batched lookups (two runs) | Ten million files, on tmpfs |
| --- | --- | --- | --- | --- |
| A new follower is ready | 37 s | 42 s | 23 and 25 s | 295 s |
| Edits meanwhile: p50; p99 | 1.6 s | 67; 162 ms | 32; 113-118 ms | 40; 282 ms |
| It returns after a fifth were overwritten | 43 s | 14 s | 8.9 and 9.2 s | 90 s |
| Edits meanwhile | | 78; 208 ms | 62-65; 152-417 ms | 65; 143 ms |
| The author deletes 70% | | 55 s | 38 and 44 s | 351 s |
| Edits meanwhile | | 732; 2,368 ms | 97-119; 300-612 ms | 60; 207 ms |
| Peak RSS of either peer | | 447 MiB | 440 MiB | 444 MiB |

The changes within a column were not timed separately. Letting edits pass the wait for compactions came later and has only a unit test; the slowest edit at ten million, 2.7 s, was probably that wait.

A revert of 700,000 entries had not ended after six minutes, at 498 MiB, with the garbage collector at 53% of the time. Its set of visited registers took 127 MB. With hashes in that set, and each
history read once instead of four times, it took 249 s at 439 MiB. The set still grows by about 30 bytes for each file, so a revert of several million passes the soft limit. It was not run at that size.

Memory has little room because Pebble's cache and memtables take 216 MB of the soft limit of 420 MiB.

## What stands in the way

- **The p99 of 100 ms is missed.** An edit waits for one claim of 2,048 operations, which takes 30 to 100 ms, on the author and again on the follower. An overwrite or a delete reads one node row for each
  file, by a random key, at about 30 µs. Smaller claims would trade it for more fsyncs in imports. Folding a large claim outside the commit loop would end it, but the pack's cursor is in the same batch.
- **A new follower's first listing** waited for the whole catch-up, until its lookups were [forwarded](forwarded-answers.md).
