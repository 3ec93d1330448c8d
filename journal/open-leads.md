# Leads that nobody has settled

Model testers noted these while reading or running the code. A lead is not a confirmed bug. The first three lists are of 2ad0fa0, and later fixes may have ended some.

## The operator's tools

- Two adds of one path, `conflicts --discard`, a rename, then `purge`: the discarded file keeps the old path, so it should survive unreported.
- `purge` of a conflict copy selects a deleted file of the same name instead, if one exists (`WalkFileHistories`).
- `prune --keep-within 0s` erased the files of an open `deleted` conflict, and `conflicts` stopped listing them (1 of about 75 random runs).
- Each `put FILE` of equal bytes counts for `--keep-last`: after two repeats, `--keep-last 3` selected every other content (run; `history` agrees with it).
- A purged version is no longer current, so a follower's pinned copy becomes cache during the delay. docs/purge.md says that it is "held as before".
- The silence of dead hosts grows only while the last host has a link, so `health` from a laptop that connects briefly stays `healthy` long after `repair_after`.
- `runEviction` reads the project's number of copies before it waits for the catalog.
- `ListTrustedPurges` trusts the local arrival date, so a purge that arrived while that clock was in the past survives `recover`.
- `purge_delay = "6m"` is six minutes, although `prune` refuses that unit as ambiguous.
- The service's name hashes the path without resolving symlinks, so `service uninstall` through another spelling exits 0 and leaves the service.
- `recover --key FILE` on a revoked device commits its promotion, and then exits 1.
- Only the peer directory and the index seem to be locked. If `store/` is a symlink, a `cp -a` copy may share its packs with the running original.

## Clients and folders

- A folder that is copied without its dot files, as by `cp -r old/* new/`, is adopted and publishes what the project's `.pmeshignore` excludes. The cause is probably that of folder-add-sends-ignored-files.
- `put LINK film/Cut.fcpbundle`, where LINK is a symlink with another name to the library, adds to the members. A member that was deleted locally stays, so the version is one that nobody saved. cli/put.go `streamTree` tests the link's name.
- Two saves of `Cut.fcpbundle` by `put` to a remote name that matches no pattern are merged file by file, although the request has `bundle=true`.
- `folder add` of a folder that paused for its deleted remote directory exits 0, creates nothing and leaves it paused. `folder rescan` of it exits 0 too.
- `offload FOLDER/A001 film/A001` fails on each run and adds a generation each time, because the folder writes the new manifest to the "card". That also breaks "never writes to the card".
- A directory with the name of a system file, such as `.directory` or `._res`, keeps a folder `blocked` once its parent is deleted elsewhere (`removeSystemFiles`).
- With `mount --stream --timeout 10s`, 14 readers of unavailable files took 30 s until all had failed.
- `rm -r --base CLAIM DIRECTORY` exits 3 and says that the directory does not exist.
- Two peers accept `folder add` of the same local directory. One then pauses with "the drive is missing".
- offload `findChangedFile` ignores empty directories and peer directories that appear on the card during the wait.
- `offload` declares its placeholder after `refreshListing`, so a run that fails there, as while catching up, leaves an earlier card's verdict.
- offload `loadStandaloneManifest` does not check listed directories, and skips a record that is marked `failed`.
- folder/engine `hasIdentity` accepts a birth time of zero. After a copy to a disk without birth times, frames with equal sizes and mtimes may get each other's identity.
- folder/unit keeps `INODE.skipped` after a user deletes a bundle, and a new bundle can reuse that inode.
- bundleview `deleteUnmatched` may delete a directory's files although the file that was to replace it was refused.

## The core

- A wiped device whose catalog became ready with a gap trusts "no other subscriber". Its project can then be `synced` and empty, as in history-accept-readies-other-projects but with no accept.
- A peer with a full disk starts no exchange after `markReady`, so a new subscriber that met it just after its start may wait for a ready exchange.
- After a whole-directory restore, an old drop can arrive before the later keep. `FollowUnconfirmedDrops` then writes a newer `follow`, which demotes the keeper.
- `SyncProject` accepts an exchange that the remote began before the call, because `startTime` is the time of receipt. `wait` can miss a claim from the last one-way delay.
- A neighbor whose disk hangs on reads keeps its link and its ring position, like the full disks of history-full-neighbors-isolate-peer.
- Packet loss on a long path may lower a link's rate enough for store-slow-link-never-delivers-photo, with no `limit`.
- `resolveQueue` is in memory. A follower that stops during an index rebuild keeps missing rows for its complete files, which then stay out of its content set.
- docs/api.md describes events of the catalog, but model/replica `groupRecords` publishes none.

## The changes to retention

- pin_entry.go: a pin of one file inside a converted bundle is rebound to the whole bundle, so `unpin` of the original path is refused.
- pin_search.go `scanMissingVersions`: holds outlast a failed `fetch`, so an interrupted `fetch` may keep a follower `syncing` until `unpin`.
- orphans.go: while `errUnmarkedContent` lasts, `orphanKey` stays, so each `freeOrphans` scans claims again.
- claim_age.go: an index rebuild resets all ages, so `prune --keep-within` may spare other authors' versions for another period.

## The changes to the network and the pool

- In a mesh of two keepers, `member remove` of the stopped one exits 1 (one run; not run on 2ad0fa0). docs/pool.md states that an offline device can check nothing.
  The message names only the removed device ("did not answer"), and omits the local reason from pool/claims.go `fetchClaims`.
- At 16 Mbit/s, a range read of a file of 0.4 to 1.3 MB often waits for a directory's `get`: up to 50 s, against 1 to 9 s without it (three runs).
  2ad0fa0 mostly answers 503 instead. Presumed cause: `acquireDownloads` leaves a whole tree its random `tieBreaker`.
- pool/claims.go `checkClaims`: a device with a gap counts no copies, so `health` may fail if no other device can count (POOL-7).
- fetch/range.go orders subtrees by file offset across files, so a read at a high offset may wait behind other files' low offsets.
- transport/discovery.go `connectNonMember` may redial a revoked LAN device every 30 s until the network changes.

## The fixes of regressions

- purge: a version that `findConfirmedTrees` spares counts as purged. If the file is later overwritten, a prune may never free its bytes.
- ignore: `.git/*` followed by `!.git/HEAD` publishes the whole repository, because only `HEAD` decides.
- retention: `freeOrphans` returns nil for `errUnmarkedContent`, so a purge may report `deleted` while orphan chunks remain. Compare review-purge-skips-sweep-for-unrelated-file.
- store: the `undo` of `lostClaims.accept` sets `accepted` to nil, which forgets earlier acceptances of other projects.

## Not yet tested by anyone but their authors

The changes to the web page, to mDNS and relays, and to the receive window of a download limit. The last fixes of the store, of pins and of orphan chunks.
The changes to membership commands were only read.
