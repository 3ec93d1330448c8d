# Several disks for one peer: a design

This is not built. A server with four disks still needs four peers, which count as four copies because their disks differ. The design follows from reading the
store as of format 4, and has no measurements.

## Why it was not built in part

Placing packs on other disks is the small part. The store takes a missing pack for a loss: the start removes its locations, the versions are fetched again, and a returned
pack is indexed from scratch. With an unplugged 8 TB disk that fills the others, and a purge could finish while that disk still has the bytes.
Both need changes in completeness, fetching and purges, and `disk add` without them would break promises that hold today.

## Layout

- `store/disks` lists each disk's random id, its last path and its state (active, removing), with the envelope of the manifest.
- A disk has `PATH/pmesh-packs/`, with a marker (device id and disk id), its own manifest and ballast, and bulk packs. Small packs, `lost-claims` and the index stay in the peer directory.
- Sequences stay global, so `packID` and the location rows do not change. `store/disks` must record the highest sequence, since an absent disk's manifest cannot.
- The pack row gets the disk's id as a further optional field. After an index rebuild without a disk, its packs are unknown, and it is absent as before.
- Disks are found by their markers among the listed paths, so swapped mount points work. Only `disk add` creates the directory. It refuses a file system that the peer already uses.

## Changes in the store

| Now | Then |
| --- | --- |
| One `packDirectory`, `manifest`, `spacePolicy` and `ballast` | One of each for each disk. `FreeBytes` and `HasSpace` split into the peer directory and the sum for bulk content. |
| One bulk queue and writer | One for each disk. A request names its file's root or stream, and stays on the disk that took the first request, which is the one with the most room. |
| `handleCache` opens files under one mutex | One cache for each disk, so that a hung `open` blocks no other. |
| Calls on a pack run in the caller | On an added disk they run in a bounded set of workers with their own buffers, and the caller gives up after a timeout. One worker gives a rotational disk its sequential queue. |
| `probeDrive` and `CheckPacks` fail the whole store | They mark one disk absent. |
| `findLostPacks` removes a missing pack's locations | It skips absent disks. Lookups for callers hide their locations, while updates still see them, so that the pack rows stay consistent. |

A disk that leaves or returns raises the removal epoch and the loss epoch, so completeness and the pool check again. A write stores a blob of an absent disk again and moves its location.
`Peer.DiskIdentity` becomes the union over the present disks. That counts too few copies only if two peers share one of several disks.

## Changes elsewhere

- A version whose missing blobs are all on an absent disk is deferred until `repair_after` or `disk remove --lost`. It neither counts nor confirms meanwhile.
  `Policy.IsDeferred` is not enough for that: it means evicted or not wanted, and such a project reports `synced`.
- The reindex prunes the content sets, so a version with a tree node on the absent disk stops protecting its chunks on the others. Writing nodes to the small class would avoid that.
  A return needs the scan that `handleRestore` requests.
- `CompactAll` already fails while a pack is skipped, which keeps a purge waiting. Absent disks must count as skipped. `reclaim` must keep unreferenced blobs, as it does for lost claims.
- `status`, `health` and the page name the disk.

## Removing a disk

`disk remove` records the state *removing*, and then runs the existing compaction on each pack with another disk as the target. A crash at any step leaves one or two
generations, which `selectPacks` already resolves. The entry is deleted when no pack row names the disk. `--lost` deletes the entry first and reopens the store, which then finds the packs missing.

## Clones

Sharing blocks with a folder's file needs payloads at the file's alignment, hence filler between records. A table of contents assumes adjacent records, so the filler should be a
record of its own kind.
