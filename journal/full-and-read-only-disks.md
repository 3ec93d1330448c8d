# Full and read-only disks

## Problem

With no free byte a peer could neither start nor compact (K22). On a read-only disk it did not start, so a sole copy could not be
read, and one start under `sudo` left files that the owner could not open (G7).

## Freeing space without space

| Option | Why not, or why |
| --- | --- |
| Ballast as large as a pack | 128 MiB for each peer, which 1,000 peers on one machine cannot afford. |
| Move a pack's last records and truncate it | It works on every file system, but cannot pass a mark, whose order matters. Not built. |
| Punch holes in place of dropped payloads | Chosen. It serves both lanes. The headers stay, so a rebuild sees damaged content and never a lost claim. |

Marks and the index's metadata still need a little space, which 2 MiB of ballast provides. It is eight files, because the program
that filled the disk may take whatever a start leaves. On an 80 MiB tmpfs with no free byte, evicting a 7 MB file freed 6.4 MiB.

The costs: exFAT has no holes, and an index rebuild before the next compaction reports each hole as a damaged blob that no file needs.

## Read-only

| Option | Why not, or why |
| --- | --- |
| Pebble's read-only mode | It cannot replay the pack tails after a crash, nor rebuild an owner. |
| A read-only mode in each component | Every later state file would need one, and a format 1 drive could not be migrated. |
| A scratch directory of links to the index and the state files | Chosen. Pebble's tables are immutable and state files are replaced by rename, so only the store and the catch-up state see the disk. |

The scratch path is derived from the directory's, so that commands find the API with port 0. Writes fail with `disk_full`, which
every component already backs off from. The address cache appends, which failed through its link, so it is copied.

## Another user

Changing the user id, or the owner of each new file, would touch every writer. The peer refuses instead. It compares the owner of
a probe file with that of `device.key`, so root can still use a drive whose file system gives all files one owner.

## Tests

| Fault | Test | Seen to fail on 60c0230 |
| --- | --- | --- |
| K22, start and eviction on a full disk | `TestDeviceStartsAndFreesSpaceWithoutFreeByte` | Yes |
| K22, the store's part | `TestCompactFreesFullDiskWhenNoCopyFits`, `TestBallastLetsStoreStartAndFreeSpaceWithoutFreeByte` | Not run: they use a new option |
| G7, read-only disk | `TestDeviceOnReadOnlyDiskServesSoleCopyToReadersAndPeers`, `TestRunningDeviceKeepsServingWhenItsDiskTurnsReadOnly` | Yes |
| G7, `sudo` | `TestServeAsRootLeavesAnotherUsersDirectoryUsable` | Yes |
