# Where the manual was weaker than the requirements

A model reviewer listed 32 points at which the manual of 2ad0fa0 promised less than the cooperative had asked for. This is the outcome of each.
*Open* means that the README's known issues have it.

| | The weakness | Outcome |
| --- | --- | --- |
| W1 | After kills, wipes and restores, a folder's edits were in no final version. | That run's history was not kept, so its cause is unproven. Three possible causes are fixed: [an edit after a killed install](bugs/bug-history-edit-after-killed-install.md), [a replay](bugs/bug-folder-replay-undoes-user-changes.md) and [a lost edit](bugs/bug-folder-lost-edit-supersedes-unseen-own-version.md). |
| W2 | After such faults, a folder lacked a file that the others had. | Fixed in the cases that [the sweeps](format-3-sweeps.md) explain. |
| W3 | An exchange, or the mount, could mix two versions of a bundle. | [The exchange is fixed](bugs/bug-history-bundle-exchange-mixes-versions.md). Open: two separate `open` calls can get two versions, in a folder as in the mount. A file system does not learn which calls belong together, and keeping the old version for later calls would serve stale data. |
| W4 | A clip took minutes beyond its transfer time among 60 peers. | [Reduced to about 20 s, and open](bugs/bug-slow-author-misses-convergence.md). |
| W5 | A device kept purged chunks that it reported as deleted. | [Fixed](bugs/bug-mixed-slow-fsync-keeps-purged-bytes.md); orphan chunks have [their own entry](bugs/bug-deleted-with-orphan-chunks.md). |
| W6 | The writes of another user's or machine's program were lost in a replacement. | [Fixed for writes within 10 minutes](bugs/bug-folder-hidden-writer-loses-writes.md), and open for later ones. |
| W7 | On FAT, an edit with equal size and mtime went unnoticed. | [Fixed](bugs/bug-folder-fat-hides-edit.md). Its delay for large files is open. |
| W8 | A save of older text removes others' changes. | [Open, with no fix possible](bugs/bug-folder-stale-save-supersedes-incoming.md). |
| W9 | After a wipe or restore, a peer serves older values after a minute. | It breaks no promise: the peer reports a gap, and the alternative is to refuse for good when the claims are lost. [Every known loss now opens one](bugs/bug-store-damaged-claim-opens-no-gap.md). |
| W10 | After a restore of the whole directory, there is no gap. | [Open, with no fix possible](bugs/bug-known-restore-meets-only-lagging-peers.md). |
| W11 | A write is verified through the page cache, and two losses look like a crash. | It breaks no promise, since each needs a disk that loses fsynced bytes. A damaged last group equals a torn write, which was never acknowledged. Reconciliation repairs it, and [the scrub reads the medium](verifying-the-medium.md). |
| W12 | A purge erases saved writes, also after a late cancel, an offline move or a theft. | Erasing is what an administrator asked for, and the delay is the time for a cancel. [The offline move is open](bugs/bug-offline-move-lists-pruned-version.md). |
| W13 | A removed file could return, and a wipe undid unsent renames and deletes. | [Fixed for wipes](bugs/bug-known-wipe-undoes-unsent-renames-and-deletes.md) and [kills](bugs/bug-history-delete-after-killed-install-returns.md). Open where every record of the delete is lost. |
| W14 | A file whose claim all stores lost stays in one folder. | [Open](bugs/bug-known-lost-version-stays-in-one-folder.md). The folder keeps and reports it. |
| W15 | A save that a power cut emptied, and a paused copy, are published. | Open: [the bundle](bugs/bug-paused-copy-publishes-partial-bundle.md) and [the file](bugs/bug-folder-stalled-rewrite-published.md). An emptied file equals one that its user emptied, its program never fsynced it, and the history keeps the earlier version. |
| W16 | Only text and tables merge. | It breaks no promise, since both versions are kept. [Keeping one no longer drops a third edit](bugs/bug-merge-keep-drops-third-edit.md). |
| W17 | A merge can restore an undone change, and combines contradictory edits. | It breaks no promise: the other member's change was never undone, a merge is labelled, and it keeps its inputs. Lines do not show a contradiction. |
| W18 | Some losing changes were not reported. | Fixed: [unsets](bugs/bug-lost-unset-unreported.md), [untags](bugs/bug-independent-tag-hides-untag.md) and [renamed libraries](bugs/bug-renamed-partial-library-is-no-conflict.md). |
| W19 | Some libraries merge file by file, and encrypted databases get no image. | [Fixed, except for tagged members](bugs/bug-plain-library-merges-file-by-file.md). An image needs the database's key, so [its log is now kept as a file](bugs/bug-merge-encrypted-wal-dropped.md). Both remainders are open. |
| W20 | A folder omitted stored logs that it could not match. | [Fixed for logs that belong to the database](bugs/bug-database-installed-before-its-journal.md). Applying [another version's log](bugs/bug-outdated-stored-log-applied.md) would damage it. |
| W21 | Arrival is not causal, and entries below 256 components have no path. | It breaks no promise: the first ends when the claims have arrived, and the second is reported and undone by a move. |
| W22 | `health` counts records, and a member can confirm falsely. | [Silent hosts](bugs/bug-health-trusts-long-silent-hosts.md) and [dead disks](bugs/bug-dead-disk-keeps-counting.md) are fixed. Members trust each other, and `repair_after` is how long a host may sleep. |
| W23 | A full pool makes no copy, and nothing repairs outside the pool. | It breaks no promise: a copy needs room, and `health` reports the shortage. |
| W24 | A keeper is `synced` while old versions are unavailable. | It breaks no promise: waiting for what no device in reach has would be a false hold, and `verify` names those versions. |
| W25 | A member can fill disks, keep a neighbor `syncing` and win conflicts. | It breaks no promise, since members trust each other. A losing version is kept. |
| W26 | `partial=true` pads files, and `get` does not fsync by default. | It breaks no promise: the first is an explicit request, and the second loses nothing that is stored. [`--sync` is fixed](bugs/bug-client-get-sync-rename-not-durable.md). |
| W27 | A peer without a revocation accepts the revoked device. | Fixed for [wipes](bugs/bug-wiped-peer-forgets-revocation.md) and [full disks](bugs/bug-full-disk-forgets-revocation.md). Open for a peer that never had it or is restored as a whole, which cannot know of it. |
| W28 | A restored issuer honored old invites, a thief can backdate, and the recovery key is permanent. | [The first is fixed](bugs/bug-restored-issuer-honors-old-invites.md). [The others are open](bugs/bug-stolen-administrator-returns.md). |
| W29 | Another user's listener could get the token. | [Fixed for the Go client, and open for `curl` and browsers](bugs/bug-token-reaches-another-listener.md). |
| W30 | A purge leaves names, hashes and ignored files. | It breaks no promise: claims are immutable, and pmesh deletes no file that it does not sync. |
| W31 | The page's verdict covers only the chosen files. | [A path is now safe only if uploads cover it](bugs/bug-web-safe-by-name.md). A browser shows a page no symlinks or modes. [Omitted names are open](bugs/bug-web-omits-non-utf8-names.md). |
| W32 | Format 2 was a draft, and macOS had never run. | Formats 1 and 2 migrate, with committed fixtures. macOS and real Windows machines are open, because none was available. |
