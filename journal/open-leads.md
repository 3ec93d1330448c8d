# Leads that nobody has settled

Model testers noted these while reading or running the code. A lead is not a confirmed bug. A find that is fixed has its own `bug-*` entry, and an open one is in the README's known issues.

## Failures without a diagnosis

- On 985082e, with 20 peers and 15 s, `mixed` passed 256 of 258 new seeds, `folder-faults` 89 of 90 and `features` 20 of 20. In `mixed` 401147, peer 13 listed three unrelated files named `script.txt`, which was created once.
  In `folder-faults` 402181, two folders ended with different bytes in `reels/3-22/15-9`. In `mixed` 401155, a listing of a folder failed on a `.pmesh-new-*` file that had just vanished, presumably a race in the runner.
  None of these histories was examined. 402181 passed three more times on a later build, and so did 99 other seeds of `folder-faults`.
- `folder-faults` 402080: [a replaced version returned as a conflict copy](folder-final-sweeps.md).
- [The store's load](store-load.md), seed 41020: two `evict` requests got no response in 60 s. A confirmation query may have held `evictionLock`.
- A former host, restored from a backup from before its `pool leave`, stayed at "reconciling claims" for a whole check of 70 s. 147 further restores did not repeat it.

## Folders, bundles and tables

- Folder simulation 301835, also on 8402b36: after a restore and the loss of its claim in all stores, a folder publishes another device's edit as its own, on the right base.
- Next for [stale saves](stale-saves.md): bundles, and a run on macOS and Windows. folder/lockfile compares sizes and mtimes where it could ask `Manager.WaitUntilPublished`.
- folder/unit keeps `INODE.skipped` after a user deletes a bundle. A new bundle with that inode keeps the list only if the project already has a bundle at its name. Not reproduced.
- After a wipe, a file that was moved and edited survives a concurrent delete without a `lost_delete` report, and one that was moved away and back yields to the delete (both seen).
- A save that leaves the name absent for 0.1 s after the rename to its backup was published as a move (seen once, on 03217dd).
- False conflicts, each seen once: a TSV file with stray quotes in two rows, and a table of one column whose new row has a semicolon.

## Purges, prunes and the pool

- `findHiddenReason` and `findOriginReason` scan a file's history for each version.
- `verify` can exit with 4 for a file that is purged meanwhile. On a new keeper it lists purged versions as missing until two devices have deleted them (both seen).
- A prune stops sparing a move's source once the destination's only subscriber is revoked (seen once).
- A host that was off during another's silence may delay its share of the repair by another `repair_after`. Cached files count against a host's room.

## The network and membership

- After slow dials, the delay before a further dial can reach 4 s, while a catch-up waits 1.5 s for further neighbors. A new subscription might then end with only a lagging neighbor's claims.
- After a full disk, subscriptions and revocations are saved again only at the next change of the catalog.
- A device whose public address changes may have no relay for 30 minutes.
- A circuit through a relay that was limited to 16 kB/s stayed there although another relay was free (seen once). With `avoidsRelayLocked`, one transfer took 10.2 s against 5.7 s.
- Under rate limits, one peer received 1.03 MB for 0.48 MB of files, an author sent 12.4 MB for 7 MB, and `copies` counted 1 of 4 holders (each seen once).
- `member remove` refuses a member without an active device, whose open invites then stay valid.
- Release 0.1.0 refuses a migrated directory, but writes `subscriptions.json` (seen once).

## Not tested by anyone but their authors

The API's events and size limits, the page's commands for the pool, purges and invites, `.pmesh-old-*` on real network drives, the service under a real systemd, and port mapping on real routers.
