# Leads that nobody has settled

Model testers noted these while reading or running the code. A lead is not a confirmed bug. A find that is fixed has its own `bug-*` entry, and an open one is in the README's known issues.

## Failures without a diagnosis

- On 985082e, with 20 peers and 15 s, `mixed` passed 256 of 258 new seeds, `folder-faults` 89 of 90 and `features` 20 of 20. Seeds [401147](bugs/bug-known-restored-folder-splits-a-document.md) and [402181](bugs/bug-known-lost-version-stays-in-one-folder.md) are explained.
  In `mixed` 401155, a listing of a folder failed on a `.pmesh-new-*` file that had just vanished, presumably a race in the runner.
- These `mixed` runs had 20 peers, at a load average of 800 with half of the CPU time stolen:
  - 640081: an acknowledged save of a bundle on the drive was unpublished after 100 s. Its journal ends with the reported close, and that peer's next action took 90 s.
    Presumably the mount was killed, and `findWrittenInodes`, which reads `/proc` of all processes without a deadline, had not returned.
  - 640076: a peer was killed and backed up 0.14 s after an acknowledged save on the drive, and restored later. The member was then unclosed, and a prune waited for it until the end.
  - 640076 too: a purge removed a file from a folder, the peer was restored, and a user created that name again. After the purge's cancel, the first file was not listed. Presumably the new one counted as its edit.
  - 640086: `pmesh mount --timeout 2s` failed at its start with "use of closed network connection".
- The load script of retention, seed 500001: one version was "being copied" for 60 s after cancels of purges and a higher number of copies, and the next check was right.
  By reading, a row can stay claimed after its erased move stops being current, and its taker then drops it as erased. Not reproduced.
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
