# Several disks for one peer

## Problem

A server with four disks needed four peers. Placing packs on other disks is the small part: the store took a missing pack for a loss, so an unplugged 8 TB disk would
have been fetched again onto the others, and a purge could have finished while that disk still had the bytes.

## Choices

Only the chosen options were built, so the verdicts on the others come from reading the code.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What happens to the locations on an absent disk? | Removing them, as for a missing pack: nothing could then tell "away" from "never here". | They stay, and lookups for callers hide them. Each change raises the removal and loss epochs, so completeness, confirmations and the pool need no new state. |
| How is an empty mount point or another disk avoided? | Comparing a marker before each write leaves a race. | The disk's id is in the name of its directory, so every path fails on the wrong file system. |
| Where do timeouts go? | Around each group and read: the dozens of other calls (compaction, holes, tables, scrub) would each need one. | One `vfs.FS`, `timedfs`, with its own goroutine and buffer for each call. It also probes the disk after every error, so no caller sees `ENOENT` or `EIO` from a dead disk and quarantines its blobs. It costs one copy of each byte. |
| How does a disk return? | Always reopening the store would interrupt all clients at each flap. Replaying online would duplicate recovery. | Online if its files are exactly what the index knows, and otherwise by a reopening. Each online period is a new object, so nothing is reset. |
| Which versions wait for the disk? | A flag for each version would have to be written for millions of them. | Those whose absent blobs are all hidden ones. It is computed when a download is about to be queued. |
| What does a host announce? | Keeping the copy counts it in `health`. Retracting it makes the other hosts copy terabytes at once. | A reservation, which already means "no copy, and no repair". |
| What may be freed meanwhile? | Evictions of confirmed versions were allowed at first. But a version whose root is hidden cannot keep the chunks that it shares with the evicted one, and it may have no other copy. | Nothing. |

`disk remove` is the existing compaction with another disk as its target, so its crash cases were already handled. The test cuts the power before each of its over 50 changes of the disk, and takes one of
the disks away for the next start in two thirds of them.

## Mistakes

- The first filter for waiting versions was in `ScanMissing`. Its other callers decide whether a device holds a whole project, so that device would have confirmed a full copy. It is now only in the download queue.
- A peer with a frozen disk did not start. Pebble holds one process-wide mutex while it creates any lock file, so the hung lock of the disk blocked that of the index. Only the test with real loop devices showed it.
- The marker named the device, but only `disk add` compared it. A copied peer directory, after `device renew`, took the original's disks at its next restart, and `reclaim` freed an unsent file.
- The list of disks was in `store/`. After a wipe of that directory a purge reported `deleted` while the disks had the bytes.

## Tested

`internal/tools/scenario` runs a peer with four ext4 loop devices under load, and unmounts, freezes, fills, swaps and shuts down a disk, while it runs and across a restart. `PMESH_TEST_FULL_SIZE=1` does that to each disk in turn. The default covers two disks for each fault.
Hung reads are simulated, because a frozen file system blocks only writes. No rotational disk was available: a test checks the order of the sequential queue, and its gain is not measured.

On `184bd233` that test passed at full size, and so did 20 new seeds of a load with kills, power cuts, full disks and lost indexes. That load has one disk for each peer.

## Freeing while a disk is offline

The device still frees nothing then. A safe eviction from the other disks was designed and not built, because each of its three parts can lose the last copy of a chunk:

1. The marking cannot read a hidden node. Its children can be found from their parent rows, which outlast the node (`ScanRecordedChildren`), at the cost of a scan of all content sets for each level.
2. Those rows are gone after a rebuild of the index or of the content tables, and nothing records that one has happened while the disk was away.
3. A hidden version looks incomplete, so `evict`, the cache, a host's release and `project drop` would give it up without a confirmation. Each must skip it.

Keeping a copy of each tree node in the peer directory would remove the first two, for about 0.002% of the footage.

## Left

- The peer directory has no timeouts and no sequential queue.
- A version that deduplicates against another disk depends on both. Writing its new chunks to that disk would need the lookup before the routing.
- Nothing rebalances, and the packs in the peer directory cannot be moved by a command. They can be moved by hand while the peer is stopped.
- A disk that leaves or returns costs a reindex of all projects, as one damaged blob does. It was not measured on a large store.
