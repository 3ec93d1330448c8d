# Leads that nobody has settled

Model testers noted these while reading or running the code. A lead is not a confirmed bug. A find that is fixed has its own `bug-*` entry, and an open one is in the README's known issues.

## Failures without a diagnosis

- A follower with 1,500 pinned files had its first bulk pack truncated. After `verify` and `wait` it was `synced`, and 808 files were unreadable offline (f3105fe, a loaded machine). Only the script's last line
  was kept, so it is unknown whether `verify` had finished. 27 repeats passed. See [the earlier bug](bug-archive-wait-ignores-damaged-pin.md).
- `folder-faults` 206002 failed once on 12acf31, and its output was not read. Two repeats passed.
- `mixed` 308005 on 3aa1996: one folder ended with the file `shared/0/1~pm6b86b273ff`, which has a substitute name and which the project does not list under it. Product or checker may be wrong, as in seed 341044.
- [The store's load](store-load.md): one old version was not repaired, and one `verify` counted a damaged blob after injected I/O errors.
- `TestEvictionWhoseDecisionsExceedTheBallastFreesAFullDisk` failed once under load. 33 repeats passed.

## Databases with a stored log

- `PUT /v1/files?mtime=` of a database whose mtime lies between the old one and its log gets that log.
- A prune may take a log while it keeps the database version that needs it. A crash between `mv` and `DeleteSidecars` would leave the old log listed.
- The page's delete of a database and its log fails for the log, if that comes first.
- A save in a folder may delete the log of a conflict copy. A purge of only the log leaves a database that lacks its commits, with exit code 0.
- 6 of 284 random histories on 8dd6704 gave a database without its log, all with a folder and the log uploaded first. One was reduced, to the [open bug of `restore`](bug-move-deletes-log-of-conflict-copy.md).
- Deleting a `journal_mode=PERSIST` database in a folder publishes its leftover journal (seen once; 2ad0fa0 does not).

## Folders and bundles

- `put X.fcpbundle film/edits/` makes a new `edits` a bundle, so a concurrently created `edits/` becomes a conflict copy (seen once).
- folder/unit keeps `INODE.skipped` after a user deletes a bundle. A new bundle with that inode keeps the list only if the project already has a bundle at its name. Not reproduced.
- A delete that waits for a lost version is undone if the version's author renames the directory (seen).
- After a wipe, a directory's delete that beats a concurrent move of it lists no conflict; without the wipe it lists two.
- A directory with the name of a system file, such as `.directory`, may keep a folder `blocked` once its parent is deleted elsewhere (`removeSystemFiles`; read at 2ad0fa0).
- textmerge `checkTable`: one repeated value of the first column in either side disables the key check for all rows, since the column is then no key.

## Purges, prunes and holds

- A plain delete that is concurrent with a move to another project counts as a safe successor. The cache may free an inherited hold when space is short.
- Canceling a prune makes a follower fetch a file that it had evicted (seen once).
- `findHiddenReason` and `findOriginReason` scan a file's history for each version. Old purges may return to `waiting` after `device renew`.

## The network and membership

- NAT-PMP `RequestPort` removes the working mapping every 20 s while the known port is refused.
- A circuit through a relay that was limited to 16 kB/s stayed there although another relay was free (seen once). With `avoidsRelayLocked`, one transfer took 10.2 s against 5.7 s.
- A LAN neighbor with a firewalled public IPv4 address can win the relay fallback. A member removal by a single API call does not check again after its second catalog sync.
- With 16 kB/s limits on four relayed peers, one received 1.03 MB for 0.48 MB of 20 kB files (seen once).
- transport/discovery.go `connectNonMember` may redial a revoked LAN device every 30 s until the network changes.
- Release 0.1.0 refuses a migrated directory, but writes `subscriptions.json` (seen once).

## Not tested by anyone but their authors

The Go client, the API's preconditions and events, the page's views besides files and uploads, `.pmesh-old-*` on real network drives, the service under a real systemd, port mapping on real routers,
and household latency with the changed pacer.
