# Finds and leads of model testers at 3b6a3b6

Causes are by reading. A find that is fixed has its own `bug-*` entry; the others are in the README's known issues.

## After a backup from before a drop is copied over the store, the device holds the project unseen, and purges never reach it
- Rank 2. PRG-5 ("restored devices delete after their own delay"); docs/copies.md: "A device follows the project ... if it was restored to a backup from before the drop". 2ad0fa0 has it too.
- Steps: back up a keeper's `store/`; `project drop film`; stop; `cp -aT backup store`; start; purge a file of film.
- Got: the purged bytes are still in its packs 20 s later (delay 2 s), its state is `not_subscribed`, and `purge --list` does not name the device. With `store/` replaced as a whole (--control) it is listed, and deletes them.
- Cause (by reading): the later small pack with `actionDropProject` survives beside the returned packs, so `isDropped` is set although the content is back. retention/drop.go `FollowUnconfirmedDrops` skips a dropped project, and purge/eraser.go `runEraser` visits only subscribed ones.
- Fix: when a pack has returned (see operator2-returned-pack-keeps-purged-bytes), follow each dropped project that has claims again, or run the erasure for unsubscribed projects with claims here.
- Same mistake (not run): a drop that is killed between `actionDropProject` and the compaction leaves the same state.
- Repeated 2 of 2; a random run with `pool leave` instead of the drop also left erased bytes. --control passes.

## Packs that return from a backup bring purged bytes back for good, and the device reports `deleted`
- Rank 2. PRG-5 ("`deleted` means that the bytes are gone from that store; offline and restored devices delete after their own delay"). **A regression: 2ad0fa0 passes** (it deleted the returned pack, which was another bug).
- Steps: back up `store/`; purge a file and wait for `deleted`; stop; copy the backup over `store/` without replacing newer files (`cp -au`; `rsync -u` and `--ignore-existing` select the same files; this is how one puts a lost pack back); start.
- Got: the old generation of the bulk pack is indexed again beside the compacted one. The purged bytes are still in the packs 25 s later (delay 2 s), and `purge --list` says `deleted`. Expected: the deletion is repeated.
- Cause (by reading): store/generations.go `selectPacks` now keeps a pack with records of its own. Only a change in the small class clears the owners (plan.go `clearOwners`), so `tableErasures` keeps its finished revision and purge/eraser.go `listUnerasedPurges` has nothing to do. retention/losses.go `recordRecovery` knows nothing of a returned bulk pack.
- Fix: report a returned or re-indexed pack in `RecoveryReport` (an unindexed pack at or below an indexed sequence, `hasChangedPack`). Then set `orphanKey` and call `ReopenErasures` for each project. It must survive a crash between the replay and that call.
- Same mistake (not run): a bulk pack that was missing at the start during the deletion and returns later.
- Repeated 3 of 3; --control (store/ replaced as a whole) passes.

## `get` of a bundle inside another one merges it with the local bundle

Rank 3.

**Steps.** Run `get film/Novel.scriv/Doc.rtfd Doc.rtfd` over an older local `Doc.rtfd`.

**Result.** The local bundle has members of both versions, with exit code 0.

**Promise.** BUN-3; bundles.md: "`get` replaces an existing directory that has a bundle's name".

**Cause (by reading).** api/trees.go `hasBundleName` requires `entry.BundlePath == ""`.

**Suggested fix.** Drop that condition; the extractor already ignores a bundle inside a staged one.

**Same mistake.** By reading: `get` of the parent of such a member, including a nested `.git`.

**Release 2ad0fa0.** It has the bug too.

## `put Notes.rtfd film/Cut.fcpbundle/` replaces the whole library

Rank 2.

**Steps.** Put a library of 200 clips. Put another bundle, with another name and extension, into it.

**Result.** Exit code 0 and no notice. The library has only `TXT.rtf`, also in other folders, with no hold. `history` has the clips.

**Promise.** bundles.md: "`put` of a directory with another name into a bundle adds its files to the members".

**Cause (by reading).** cli/put.go `streamTree` sets `IsBundle` if the local name matches any pattern, whatever the destination is.

**Suggested fix.** Replace only if both names match the same pattern. Otherwise add the files or refuse.

**Same mistake.** By reading: cli/bundle.go `isBundleDestination` lets `get` replace a local bundle of another kind.

**Release 2ad0fa0.** It has the bug too.

## `put` of a bundle whose name matches no pattern saves a mix of two versions

Rank 2.

**Steps.** `pmesh mv` a bundle to `Cut.fcpbundle.old`, which stays a bundle. `get` it, rename a member and `put` it back under the same name.

**Result.** The new version has both the old and the new member.

**Promise.** BUN-3, MERGE-1; bundles.md: "A directory that is already stored as a bundle stays one", and `put` replaces the previous version.

**Cause (by reading).** cli/put.go `streamTree` computes `isBundle` from the patterns alone, while `get` also compares the two base names.

**Suggested fix.** Set `IsBundle` also if the destination is listed as a bundle and has the local name.

**Same mistake.** By reading: every stored bundle whose pattern was excluded later.

**Release 2ad0fa0.** It has the bug too.

## `restore` of an offloaded database brings it back without the commits of its log

Rank 2.

**Steps.** `offload` a card with `media.db` and a committed row in `media.db-wal`. Delete `media.db` in a folder, where the log is not visible. Run `pmesh restore film/card/media.db`.

**Result.** Exit code 0, but every folder has 0 rows instead of 1.

**Promise.** MERGE-9; cli.md: `restore` undoes the delete. bundles.md says only that `history` keeps the sidecar files; W20 concerns unmatched ones.

**Cause (by reading).** `deleteStoredSidecars` (engine/sidecars.go) deletes the log in a separate command, and `restore` does not bring it back.

**Suggested fix.** Restore the sidecar file that was paired with the restored version, or name it.

**Same mistake.** Seen: `restore` that undoes the first save of such a database.

**Release 2ad0fa0.** It has the bug too.

## `wait` on a device that keeps all projects exits 0 without a project that was created while it was off

**Rank 2** (wrong answer: the device is unplugged without the new shoot). 2ad0fa0 has it too.

**Steps.** `project keep --all` on a drive's peer; stop it. On the server, create project `shoot` and put a 20 MiB clip (upload limit 20 Mbit/s). Start the
drive's peer and run `pmesh wait` before its first link is open. In the script the server becomes reachable 1 s later.

**Result.** `wait` blocks until the link opens, and then exits 0 while `shoot` has mode `keep`, state `syncing`, and the clip is unreadable.
With `--control` (the link is open before `wait` starts) it waits for the clip. So it does with `--restart`, where a link without delay wins the race.
With 40 ms of delay (`delay_uplink` of core/history2-paused-relay-blocks-join.py), a plain `serve` and `wait` with the server always reachable showed it in 2 of 2 runs: exit 0 while `shoot` was `catching_up` with 0 claims.

**Promise.** CLI-6: "`wait` returns only with all neighbors' claims, a keeper's content ...".

**Cause.** `waitUntilSynced` (internal/interfaces/api/wait.go) only requires that the catalog is not `catching_up`. `SyncProject(catalog)` returns
nil at once when there is no channel, so `resolveProjects` uses the stale catalog, and the list is never computed again.

**Suggested fix.** After the loop, sync the catalog and resolve the projects again; repeat until the list is unchanged. With an empty list or an unknown
name, first wait until the catalog is `synced` (not `offline`).

**Same mistake (by reading).** A keep-all device with no project yet returns while offline.
`SyncProject` also succeeds with no neighbor in peer/revocation.go:142 and purge/selection.go:68.

## After the only server is replaced, the new one never becomes a relay for devices on its own LAN, so their invites never work outside

**Rank 2**, as member-moved-server-is-never-a-relay, of which this is a variant that the fix misses. 2ad0fa0 has it too.

**Steps.** As in that bug, but Bob's laptop is in the office with the new server (in the script, at the same site address). The old server is stopped and revoked; the new
one gets a forwarded port and `public_address`. The laptop issues invites, and a desktop at another site tries them.

**Result.** No `join` succeeds in 90 s. Both devices name only the revoked `old-server` as their relay. With `--control` the join works.

**Promise.** NET-1; docs/transport.md: a joining device "connects to the issuer or to one of the issuer's relays".

**Cause.** The new server never gets a dial-back, so it keeps naming its old relay and `isPublicLocation` is false. `listFallbackAttempts`
(internal/network/transport/reachability.go) dials it, but returns `errSkipped` because `link.path` is `lan`.

**Suggested fix.** Remove revoked devices from `state.relays` (in `restoreState`, `publishRelays` and after a membership change). For an old server that is only off,
accept a LAN link in the fallback if the candidate has a public IPv4 address or a host name.

**Same mistake (by reading).** `Transport.IsPublic` stays false for that server, so probes do not prefer it.

## A paused relay makes every `join` fail although the issuer's other relay works

**Rank 3** (false refusal). 2ad0fa0 has it too.

**Steps.** A laptop behind NAT has two relays. The one that is nearer to the new device (the other has 40 ms more delay) runs `pmesh pause`. The laptop issues invites, and a desktop at another site tries them.

**Result.** 7 of 7 joins fail with "the device that issued the invite is not reachable". With `--control` (that relay is off) the first join works.
With `--revoked` (it is revoked but running) the only attempt of one run failed in the same way.

**Promise.** NET-1, NET-3; docs/networking.md: a paused peer "works as an offline peer".

**Cause.** `dialIssuer` (internal/network/transport/invite.go) races only the connections. A paused peer still accepts one, and its `serveInvite` then fails in `Connect`.
Each retry selects the same relay, and `publishRelays` keeps it in the record until a third relay replaces it.

**Suggested fix.** After a forwarder's failure, retry without that device, or race the whole request (it is idempotent). Leave revoked relays out of the record.

**Same mistake.** None found: `dialRelayed` races the relay call, not the connection.

## A server that is reachable through UPnP gets a new random external port at each restart, and the others never reach it again

**Rank 1** (plain use stops syncing). 2ad0fa0 has it too.

**Steps.** Default settings. The only member that accepts connections is behind a router with UPnP and without NAT-PMP (a mock that grants
every port). Its public IP never changes. A laptop behind another NAT joins and syncs, and is switched off. Restart the server, or
(`--address-change`) only give the running server one more interface address, as an IPv6 privacy address or Docker does. Start the laptop.

**Result.** The server has deleted its mapping and mapped another random port. The laptop keeps dialing the old one, and no file arrives (100 s
observed; nothing can tell it the new port). Only `pmesh connect IP:NEWPORT` on each isolated device would help. The control syncs at once.
By reading, a wake from sleep has the same effect, and open invites break too.

**Promise.** NET-1, NET-2, B5. docs/networking.md asks for a manual port forward only "if no member's router does" NAT-PMP or UPnP.

**Cause.** `p2phost.MapPort` (internal/network/transport/p2phost/portmap.go) uses libp2p's `nat.NAT`, whose `upnp_NAT.AddPortMapping` requests
`randomPort()` and remembers it only in that object. `monitorNetwork` makes a new one after each interface change and wake, and so does each start.

**Suggested fix.** Call goupnp's `AddPortMapping` directly. Request the last granted external port first (the cached own address record has it,
but `restoreState` and `applyInterfaces` can drop it), then the listening port, then ports derived from the device id. Keep the mapping while the gateway and local IP are unchanged.

**Same mistake (by reading).** `mapByNATPMP` always asks for the listening port, not for the last granted one, so a server that was granted another
port (a second pmesh device in the household has 7440) can lose it in the same way.

## `chmod +x` of an offloaded database in a folder drops the commits of its log

Rank 1.

**Steps.** `offload` a card with `media.db` and a committed row in `media.db-wal`. Run `chmod 755 media.db` in a folder.

**Result.** The old folders have 1 row; a new folder and `get` have 0. `wait` exits 0 everywhere.

**Promise.** B9, FOLD-1, FOLD-2.

**Cause (by reading).** Not traced. It fits this: the new executable bit is published with the recorded root, which is that of the raw database and not of the image on the disk, and `deleteStoredSidecars` then deletes the log.

**Suggested fix.** Publish the image for every change of a node that has `Remote.Sidecar`.

**Same mistake.** client2-renamed-database-loses-stored-log. `touch` holds. Seen, also in 2ad0fa0: after `pmesh rm media.db-wal` the old folders keep the image and are `synced`.

**Release 2ad0fa0.** The script exits 0 there, so this is a REGRESSION.

## Deleting two temporary backups is held as a mass delete, although the folder ends with all its files

Rank 3.

**Steps.** A folder has two git repositories of 66 files each. For each, run `mv a a.old; cp -a a.old a; sleep 1; rm -rf a.old`.

**Result.** `blocked`: "66 files were deleted here". `wait` exits 4, and `b.old` stays in the other folders. Every original path has its original bytes. A random workload of ordinary commands met similar holds with counts of 50 to 74.

**Promise.** FOLD-7 and FOLD-2; a false hold in ordinary work. The new sentence "Files that are added meanwhile do not count as kept" permits it, so this is a cost of that fix. The reported count is below the documented 100.

**Cause (by reading).** engine/absences.go: `noteDelete` adds to `replacedCount`, and `exceedsKeptFiles(..., firstAddedID)` ignores additions even if they have the content of the deleted files.

**Suggested fix.** Do not count a deleted file whose content root an addition of the series has.

**Same mistake.** None found.

**Release 2ad0fa0.** The script exits 0 there, so this is a REGRESSION.

## A rename of an offloaded database in a folder drops the commits of its log, and folders differ while `synced`

Rank 1.

**Steps.** `offload` a card with `media.db` and a committed row in `media.db-wal`. Folders receive the image. In one, run `mv media.db day1.db`.

**Result.** The project lists the raw `day1.db` beside the orphan `media.db-wal`. The old folders have 1 row; a new folder and `get` have 0. `wait` exits 0 everywhere.

**Promise.** B9, FOLD-1, FOLD-2 (`synced` means that the disk equals the project).

**Cause (by reading).** The disk has the image of two stored files, but the folder publishes only the move of the raw database. `deleteStoredSidecars` (engine/sidecars.go) skips `ChangeMove`, and nothing publishes or rewrites the image when `Remote.Sidecar` disappears.

**Suggested fix.** Publish the image with the move, and delete the stored sidecar files at the old path.

**Same mistake.** Seen: a move to another directory in a folder; `pmesh mv` of the database (old folders keep the image); `get film/card/media.db FILE` writes the raw file with exit code 0 and no notice.

**Release 2ad0fa0.** The script exits 0 there, so this is a REGRESSION.

## `copies`, `fetch`, `evict` and `unpin` say that a readable member of a bundle does not exist
- Rank 3. CLI-1 (3 is "not found"). Plain use. 2ad0fa0 has it too.
- Steps: `put cut.fcpbundle film/cut.fcpbundle`; `copies film/cut.fcpbundle/clip.mov`.
- Got: exit 3, `path "cut.fcpbundle/clip.mov" does not exist`, while a read returns the file. Expected: the bundle's count, or the refusal of `pin`: "is inside the bundle ..., to which this command applies only as a whole".
- Cause (callers read, not the lookups): `Namespace.Walk` (copies/count.go `addFiles`) and `Namespace.ListEntries` (retention/walk.go `walkFiles`) give NotFound below a bundle, which these routes pass on.
- Fix: apply the check of `pin` (see `Namespace.IsInBundle`) in those routes.
- Repeated 3 of 3; --control (a plain directory) passes.

## A prune erases all keepers' copies of a file that was moved to another project and has no reachable copy there
- Rank 2 (the file is gone if the mover's disk is). PRG-9; docs/purge.md: "A delete that moved the bytes onto another file or into a bundle also needs copies of that." Plain use. 2ad0fa0 has it too; it is the remaining variant of the lead `confirmSuccessors` in BUGS.md.
- Steps: three servers keep `film`. A laptop runs `project create trailer` and `mv film/clip.mov trailer/clip.mov`, and goes down. `prune film --keep-within 0s --yes`.
- Got: the prune spares nothing, and 0 of 3 servers have the bytes of the current file trailer/clip.mov, which nobody deleted. Expected: the version is spared until the destination has `min_copies` copies.
- Cause: purge/destination.go `listWrittenVersions` looks for the command's other claims only in the pruned project, so the source's delete is a safe successor by itself.
- Fix: recognize the delete of a move to another project (`conflicts` already reports changes that such a move left behind), and spare its predecessors unless the destination's copies can be counted.
- Same mistake (by reading): within one project `listWrittenVersions` skips a destination version that is no longer listed, e.g. after a touch or a second move onto a file, and then asks for no copies at all.
- Repeated 2 of 2; --control (two servers keep the destination) passes.

## A prune ends a follower's required or fetched copy of a current file whose bytes never changed
- Rank 2. PRG-9 ("A prune never hides or frees a current version"), COPY-1 and the class table of docs/copies.md. Plain use. 2ad0fa0 has it too.
- Steps: a follower writes one file and `fetch`es another. A keeper's folder touches both (a new version with equal bytes). `prune film --keep-within 0s --yes`, whose preview says that it frees 0 B. With one keeper down, `reclaim --cache` on the follower (or any lack of space); go offline.
- Got: the written file goes from 3 copies to 2 at the prune; both files are then freed with one confirmation (min_copies is 2), and are unreadable offline. Without the prune both stay. Also, the fetched file stops counting as a copy right after the touch (2, not 3), although it is held.
- Cause: the reason to hold belongs to the old version (class.go `classifyVersion`: author, `readHold`). `findPinReasons` and status.go `findOriginReason` let it stand for the current version with that root, but erasure.go `recordErased` ends it without passing it on.
- Fix: before `recordErased` of a prune on a follower, write `actionRequire` or `actionPinVersions` for each listed version that gets its root from an erased version with such a reason. Let `findOriginReason` accept `reasonFetched`.
- Same mistake (not run): a move onto a file, `restore`, an undelete, a conflict resolution and a conversion to a bundle also give held bytes to a new version.
- Repeated 3 of 3; --control (no prune) passes.

## `device revert` after a prune empties a converted library and removes a moved file, and says that it skipped them
- Rank 2. MERGE-1, MERGE-10; docs/purge.md: "`restore --at` and `device revert` skip a file whose version of that time is pruned". Plain use. 2ad0fa0 has it too.
- Steps: a laptop's save converts a plain `cut.fcpbundle` (as a library from 0.1.0 is) to a bundle, and it moves `film/clip.mov` to project `trailer`. `prune film --keep-within 0s --yes`. `device revert laptop --since BEFORE`.
- Got: exit 0, "Changed 4 entries. Skipped 3 files whose version of that time was purged or pruned". The library is an empty directory, although its media never changed, and no project lists the clip. `conflicts` is empty. Expected: the bundle and `trailer/clip.mov` stay. Both are now deleted versions, which the next prune may take.
- Cause (by reading): internal/model/namespace/revert.go `computeChange` decides per register. It skips the sources' registers (`prunedCount`), but the destination is a new permanode with no earlier value, so it gets a tombstone.
- Fix: if a skipped register's reverted delete belongs to a command (author and write time) that wrote its tree or a bundle elsewhere, leave that command's other registers alone. Across projects, find the skipped trees of all projects before writing.
- Same mistake (not run): `restore --at` a time before a conversion whose plain files are pruned; a revert of a move onto a file whose source is pruned.
- Repeated 3 of 3; --control (no prune) passes.

## Leads: operator

- retention/fetch.go `holdVersions`: no hold is recorded for a version that this follower wrote but lacks (after a wipe or drop), so an interrupted `fetch` plus a restart may never finish. Without the restart it did finish.
- retention/erasure.go `removeStored`, store/holes.go `listUnusedRuns`: a quarantined chunk of a purged version is not dropped, so with a bad sector the rest of it may stay while the state is `deleted`.
- retention/drop.go `dropHostedProject`: `actionDropHosted` deletes all holds, also of versions that a keeper received and confirmed after `evictPath`.
- retention/walk.go `walkVersions`: `evict` of a converted bundle omits the deleted plain files, which keep its chunks.
- peer/migration.go `beginMigration`: a 0.1.0 backup copied over an upgraded directory leaves `format` at 3, so its files are not migrated.
- pool/report.go `waitUntilCurrent`, pool/health.go `queryProject`: claim counts are compared, not sets, so a device that is behind and has an unsent file may be told `healthy`.
- pool/claims.go `fetchDeviceClaims`: a running device with an old release counts as not answering, so `member remove` during an upgrade may miss its files.
- purge/eraser.go `stateDeletion`: after `device renew` or a rejoin, finished purges are not stated under the new key, so the device may be `unconfirmed` while offline.
- purge/prune.go `selectVersions`: entries are ordered by `Timestamp`, and a revert's repeat keeps its old rank, so the counting rules may differ from `history`. One try agreed.

## Leads: client

- interfaces/folder/engine/rollback.go: `gunzip` of a formerly synced file, or swapping two bundle members, while the peer is stopped was among changes held as a restored backup (gunzip alone suffices; near a known issue).
- interfaces/folder/unit/read.go `hasExecutableBits`: `chmod +x` of all files of a two-file `.app` in place is never published (seen; documented for copies from exFAT).
- interfaces/cli/put.go `saveLocalPath`: `put` of `m.db` and then of `m.db-wal` stores the image beside its old log (seen); later pairing was not checked.
- model/textmerge `checkTable`: one repeated first-column value in either side disables the key check for all rows (seen with scene and take).
- model/sqlitefile `MergeSidecars`: a mode 0444 database with leftover sidecar files should block a non-root peer's folder (read only).
- interfaces/folder/unit/scan.go `classifyPath`: default rules such as `*.tmp` apply to directories in `.hg/store/data` (read only).
- interfaces/offload/offload.go `Run`: a failure of `checkCardNotSynced` precedes the placeholder, so an earlier safe verdict stays (read only).
- base/platform `HasReliableChangeTime`: a read-only bind mount of a writable exFAT card skips the third read (read only).
- Not tested: the Go client directly, API preconditions and events, kills under load, exFAT, the page's other views, mount faults.

## Leads: history

- transport/p2phost/portmap.go `mapByNATPMP`: forgets the granted port at a restart or wake, as UPnP does; not run against a mock.
- transport/reachability.go `publishRelays`: a revoked relay stays in the record and in invites until a second relay replaces it (seen).
- transport/upgrade.go `punchHole`: untested; my one run ended after 1 s, still relayed, and its two NATs shared one conntrack table.
- replication/holder_search.go `refillPassLocked`: a non-neighbor follower that gets content after it was asked is skipped for 10 minutes (B5, if the author is off).
- transport/discovery.go `selectLANAddresses`: unequal addresses in equal private bridge subnets suppress the link-local fallback.
- replication/status.go `GetState`: the sole subscriber by a stale catalog is `synced` while offline, so `wait` returns before it learns of a new subscriber.
- fetch/attempt.go `isOverdueLocked`: with 16 kB/s limits on four relayed peers, one received 1.03 MB for 0.48 MB of 20 kB files (seen once; relay.py both).
- Not covered: mDNS at run time; most of internal/storage (read only changed_packs, presence, quarantine, generations and tail.go).

