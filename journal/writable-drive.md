# The writable drive

## Problem

An editor with a small disk could read a large project through the mount, but had to save elsewhere and `put` the result. A
folder needs the whole tree on disk. The drive has to keep what `fsync` has confirmed, publish no partial file, and keep a
file's history through the ways in which programs save.

## Where the core runs

| Option | Result |
| --- | --- |
| In the mount process, over the HTTP API | Rejected on paper. Nothing would publish after an unmount, and `wait`, purges and the free-space check would not know the overlay. |
| In the peer, which is passed `/dev/fuse` | Rejected on paper. A restart of the peer would break every open file, and it works on Linux only. |
| In the peer, one HTTP request for each operation | Rejected on paper. The peer would not learn that a mount has died with open writers. |
| In the peer, `net/rpc` on one upgraded connection | Chosen. The connection's end marks open files as interrupted. Requests can be repeated, so a mount outlasts a restart of the peer. |

The package `drive` imports nothing of FUSE. The [adapters](drive-adapters.md) translate calls and error numbers, and read unchanged files through
the read-only mount's blocks and read-ahead.

## The overlay

A *slot* gives a name to a local file, or hides a published entry. A file is a published source plus extents in a sparse data
file. So a change of 4 KiB in a large clip copies nothing until it is published.

- The journal is a file of checksummed lines. Pebble was the first choice, but it buffers unsynced writes in the process, so
  a kill would lose a write that a program has seen succeed.
- A close does not fsync. It records a checksum of the extents. After a power cut, a file that fails it counts as interrupted.
  A boot id would instead have held back every closed file.
- Plain directories and plain moves are committed within the call. As slots, they would have needed a second tree of paths.
- A commit holds the drive's mutex, so no request sees a claim before the overlay reflects it. Slow commits therefore stall the drive.
- The kernel's writeback cache is off. With it, the kernel owns sizes and mtimes, and a close can precede the last write.
- The drive sees every open, so it records the version that was loaded, where a folder has to infer it.

## A journal that is older than the store

A kill between a claim and its record, a power cut or a restored backup made the drive publish a save again, over later versions.

| Option | Result |
| --- | --- |
| Look for an own version with equal content | Rejected on paper. A backup can have an earlier state than the one that was published, and `cp -p` repeats a value. |
| One mark for each command, as folders have | Rejected on paper. A command can have several claims and refused changes, so the mark would cover files that were never saved. |
| A random id for each run of changes of a slot, in the journal and in an operation beside the change | Chosen. A start finds the ids in this device's claims. The last id means that the slot is covered, and an earlier one gives its base. |

A move first carried the ids of the file's changes. They stayed in the journal, so a start applied the move again and an old name came back.
The model test found that only under the cgofuse adapter, whose timing differs. A move now has an id of its own.

## A part of a file that is elsewhere

A write to such a file was accepted at once, and the rest was fetched for its publication. A prune on the other devices could erase that first.

| Option | Result |
| --- | --- |
| Announce the base in a claim, which a prune spares | Not built. It cannot cover a device that is offline from the write until the prune's delay ends. |
| Wait for the rest in the first write | Chosen. The publication needed it anyway, and nothing is accepted that cannot be saved. |

The cost is that stamping metadata into a large remote clip blocks the program for the download, and fails offline. Announcing could lift the wait while online.

## A close that the kernel has not reported

The kernel sends RELEASE after `close` has returned. `wait` and `unlock` now cover, for up to 2 s, each changed file that is open and has had no write since they began.
That is a bound, not a proof. A request in FLUSH cannot tell the last close from a shell's first. A lease or a `statfs` on the own mount would be exact, but a process
that is killed in a request to itself never ends.

A mount that was killed in that instant left an acknowledged save unpublished, and `mixed` hid that by touching such files.

| Option | Result |
| --- | --- |
| Finish the file in FLUSH | Rejected on paper. It publishes the empty file of `cmd > file`, and each part that a child writes. |
| A synchronous RELEASE | The kernel has it only for mounts of block devices. |
| A second process keeps `/dev/fuse`, and reads the pending RELEASE after a kill | Not built. A request that the mount has read is lost all the same. |
| FLUSH journals a *reported close*, which matters only if the session ends before the RELEASE | Chosen. |

Only the opener's close after a write is reported. A later write cancels the report, and so does the mount after 2 s without a RELEASE. At the end of the session the peer
looks in `/proc` for a descriptor or mapping of the inode, which tells a duplicate's close from the last. What remains is a duplicate's close within 2 s of the end of both
the mount and the program. The slot stays until the next attach, so a wrong decision loses no later write. A file that a writer has opened again, but not changed, is complete too.

The cost is one request for each written file, and a close that waits for a peer that is down. The checksum moved from the release into the close, so it now
follows appending writes instead of reading the file again. A file that was only created or truncated reports no close. Neither do WinFsp and macFUSE.

## Checks

| Check | Result |
| --- | --- |
| `TestRandomOperationsMatchAPlainDirectory`, with restarts, remounts and pauses | 48 seeds pass; 4 run by default |
| The same on processes, with SIGKILL of the peer and the mount, a full ext4 disk and pauses | 1 seed runs by default, and its repeats found the last bug below. Since the fix it has passed 90 times, and of 72 runs of 24 seeds one failed, by a [bug that is fixed](bugs/bug-drive-conflict-after-renames.md). |
| A simulated power cut at each change of the disk | Passes; 30 sampled states run by default |
| `fio --verify`, with `psync` and `mmap` | No error; the other peer has equal files |
| `fsx`, pjdfstest, Blender and melt | See [the adapters](drive-adapters.md#checks) |
| ffmpeg, rsync, git (`commit`, `gc`, `fsck`), sqlite3 in four journal modes | Work, and are tests |
| The workload `mixed`, 10 peers for 40 s, of which two save documents and bundles through drives whose mounts are killed | Seeds 2, 5 and 7 to 10 pass. It touches only a file whose save has returned an error. |

Sending the data of a write unencoded took `cp` of 512 MiB from 3.4-5.2 s with gob to 1.4 s, on a loaded machine. [Drive speed](drive-speed.md) has the present times.

## What went wrong

- A device's own save by rename did not count as loaded, so its next save conflicted with it.
- An open through a cached name got a replaced version, and read-only handles lost their identity in a restart of the peer.
- The overlay borrowed bytes that a prune could erase: an open database, a change in place, and an editor's backup. A purge now
  waits for such a file, `evict` refuses it, and a backup gets its own copy.
- A leftover temporary file created its directory again after each delete elsewhere.
- `unlock` did not wait for the holder's last save, which then became the conflict copy.
- `wait` returned before a large file was published: the file counted as open during its checksum. 
- A stale save with the very bytes of its base merged as no change, and was undone. It is now published without a base.
- A stale save replaced a file that another device had deleted and created again. The loaded version is now kept for the name too.
- A change of 9 bytes in a bundle larger than the disk made the publisher fill the disk. Such a change is now refused.
- A query applied a stored log of another version of its database, and the drive published the result. That log no longer opens.
- 4 of 60 mounts failed at the start. The server sent status 101 before it took over the connection, so its background read could take the first byte.
- After a kill between a claim and its record, the name got another identity than the open file, whose reader then missed later writes. 2 of 20 runs with real kills hit that.

Most of these lie where the overlay meets another command. The model test has no such commands, and scripts of a second author found them.

## Next steps

1. Publish a partial change without fetching and chunking the whole base. Chunk from the last boundary before each extent until the boundaries agree again.
2. Run the adapters on macOS and Windows.
3. Prunes, purges and conflicts in the model test.
4. Small files: see [where the time goes](drive-speed.md).
