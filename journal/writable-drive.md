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

The package `drive` imports nothing of FUSE. An adapter translates calls and error numbers, and reads unchanged files through
the read-only mount's blocks and read-ahead.

## The overlay

A *slot* gives a name to a local file, or hides a published entry. A file is a published source plus extents in a sparse data
file. So a change of 4 KiB in a large clip fetches and copies nothing until it is published.

- The journal is a file of checksummed lines. Pebble was the first choice, but it buffers unsynced writes in the process, so
  a kill would lose a write that a program has seen succeed.
- A close does not fsync. It records a checksum of the extents. After a power cut, a file that fails it counts as interrupted.
  A boot id would instead have held back every closed file.
- Plain directories and plain moves are committed within the call. As slots, they would have needed a second tree of paths.
- A commit holds the drive's mutex, so no request sees a claim before the overlay reflects it. Slow commits therefore stall the drive.
- The kernel's writeback cache is off. With it, the kernel owns sizes and mtimes, and a close can precede the last write.
- The drive sees every open, so it records the version that was loaded, where a folder has to infer it.

## Checks

| Check | Result |
| --- | --- |
| `TestRandomOperationsMatchAPlainDirectory`, with restarts, remounts and pauses | 48 seeds pass; 4 run by default |
| A simulated power cut at each change of the disk | Passes; 30 sampled states run by default |
| `fsx` of xfstests, 3 seeds of 20,000 operations | No error |
| `fio --verify`, with `psync` and `mmap` | No error; the other peer has equal files |
| The 122 files of pjdfstest that need no other user, hard link, special file or `chown`, with their loops over such types removed | 547 pass and 23 fail: mode bits, atimes, link counts and one TODO of the suite |
| The whole of pjdfstest, unchanged | Most failures follow from an unsupported call in a test's setup, so it says little |
| ffmpeg, rsync, git (`commit`, `gc`, `fsck`), sqlite3 in four journal modes | Work, and are tests |

## Write times

All runs had a load of 130 to 470, which outweighs most differences. An idle machine has not been measured.

| | 10,000 files of 4 KiB from `tar` | The same in rclone's mount | `cp` of 512 MiB | Its publication | `put` |
| --- | --- | --- | --- | --- | --- |
| Writes encoded by gob | 45 s | 30 s | 3.4, 5.2 s | 2.9, 3.9 s | 1.2, 2.6 s |
| Raw writes, one run | 54 s | 79 s | 1.4 s | Not timed | 0.7 s |

## What went wrong

- A device's own save by rename did not count as loaded, so its next save conflicted with it.
- An open through a cached name got a replaced version, and read-only handles lost their identity in a restart of the peer.
- The overlay borrowed bytes that a prune could erase: an open database, a change in place, and an editor's backup. A purge now
  waits for such a file, `evict` refuses it, and a backup gets its own copy.
- A leftover temporary file created its directory again after each delete elsewhere.
- `unlock` did not wait for the holder's last save, which then became the conflict copy.
- `wait` returned before a large file was published: the file counted as open during its checksum. The kernel also sends
  a release only after `close` has returned, and that gap remains. A request in FUSE's flush closed it, but was withdrawn: tests
  serve their own mount, and a forked child of one hung in that request.
- A stale save with the very bytes of its base merged as no change, and was undone. It is now published without a base.
- A stale save replaced a file that another device had deleted and created again. The loaded version is now kept for the name too.
- A change of 9 bytes in a bundle larger than the disk made the publisher fill the disk. Such a change is now refused.
- A query applied a stored log of another version of its database, and the drive published the result. That log no longer opens.
- 4 of 60 mounts failed at the start. The server sent status 101 before it took over the connection, so its background read could take the first byte.

Most of these lie where the overlay meets another command. The model test has no such commands, and scripts of a second author found them.

## Next steps

1. Publish a partial change without fetching and chunking the whole base. Chunk from the last boundary before each extent until the boundaries agree again.
2. Adapters for Windows and macOS. `--write` only compiles on macOS.
3. Drives in the `mixed` workload, and prunes, purges and conflicts in the model test.
4. The read-only mount still opens a stored log of another version of its database. It needs `CheckSidecar` through the API.
5. Tie the overlay to the store's history. A peer directory that is restored from a backup publishes its pending files again,
   and a kill between a claim and its record makes the next save conflict with that one.
6. Announce the sources of unpublished files. A prune can erase, on all other devices, a base that this one has not fetched.
7. Refuse a read-only member's writes in the call. `node.lockErr` is the hook.
