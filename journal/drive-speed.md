# Drive speed: first frames, footage and small files

## Method

Five cores that nothing else used, on a machine whose other cores and disk were busy. Three alternating runs of each program. Reads had a new follower for each test,
one keeper, and a 40 ms round trip at 1 Gbit/s between two network namespaces with an MTU of 9,000. The clip is 1.1 GB of MJPEG with its index at the end, and the
sequence has 240 frames of 1.55 MB. rclone mounted WebDAV over TLS with its full cache, and for writes a local directory with its write cache. It verifies no hash.

## Where the first frame's time went

From `strace` of ffmpeg, and the bytes on the link in each 40 ms.

| Phase | Before | After | Limit | Waiting for |
| --- | --- | --- | --- | --- |
| ffmpeg's start and the decoding | 0.17 s | 0.17 s | 0.17 s | The CPU |
| Two levels of tree nodes, and the request for a chunk | 0.28 s | 0.12 s | 0.12 s | Round trips; before, a watch preceded each request |
| The first chunk | 0.47 s | 0.32 s, for three chunks | 0.28 s | The window of bulk data, from 24 KiB; after, TCP's slow start |
| The index at the end | 0.21 s | Included | | The same round trips again |
| The rest of the first frame | 0.13 s | Included | | The second chunk |
| Total | 1.27-1.28 s | 0.56-0.68 s | 0.57 s | |

The limit counts seven round trips of slow start for 5.5 MB, because a chunk is verified whole. rclone needs only 1.6 MB, and took 0.31 to 0.46 s.

| Step, each on top of the one before; two runs on busy cores | First frame |
| --- | --- |
| A presumed keeper, and the index and the first 2 MiB requested with the header | 0.98, 1.10 s |
| The class of edits for those chunks | 0.75, 0.79 s |
| All three chunks in flight to a source whose speed is unknown | 0.66, 0.74 s |

Only a seek travels like an edit. Playback in that class would compete with the saves of others.

A later link controller took the rate of TCP's slow start for the path's capacity, and the first frame to 1.15-1.6 s. Since its correction that takes 0.43-0.47 s.

## The other reads

| | Before | With the later controller | rclone | Goal |
| --- | --- | --- | --- | --- |
| Seek, median of 6 | 0.45-0.47 s | 0.30-0.41 s | 0.24-0.38 s | 0.6 s |
| Sequence, frames a second | 38-39 | 36-42 | 14 | 29, at 2 MB |
| Received for `ffprobe` | 9.1-14.6 MB | 12.7 MB | 7.4-8.8 MB | 4 chunks, or 8 MB |

Delaying the peer's read-ahead until 4 MiB had been read gave 7.0 MB. It was withdrawn, because a player's small sequential ranges then got none.
The kernel's read-ahead behind the first frame made the second request, which the peer took for playback. Now a first range at offset 0 starts no sequence. That took `ffprobe` from 14-18 MB to 8.2 MB,
and left the read of the whole clip at 17-18 s.

## Writes

| | The drive | `put` | rclone |
| --- | --- | --- | --- |
| `cp` of the clip returns | 2.3-3.0 s | 1.4-1.6 s | 4.6-5.2 s |
| Its publication, of which 1 s is the delay for large files | 2.2-2.7 s | Included | Not timed |
| `tar` of 10,000 files of 4 KiB, on ext4 | 26-33 s | | 29-31 s |
| The same on tmpfs, one run | 19 s | | 12 s |

While `tar` ran, the publisher committed every few files, and each commit blocked all requests. Commits are now 500 ms apart during a burst. That took the bytes written to the
disk from 3.6 GB to 0.24 GB, and one run from 40 s to 34 s.

On ext4, both programs spend much of their time creating files. On tmpfs the drive's cost shows: five requests to the peer for each file. In the peer's profile no part exceeds
a fifth: lookups of absent names, the journal, the growth of each request's stack, and the socket.

### Second pass

One run of each build on five cores of their own and tmpfs, beside a load over 200. The three changes were made together, but each shows in another column.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A file that is created for writing only bypasses the kernel's cache, which also ends the splitting of unaligned writes | `cp` returns | 3.5 s | 2.6 s |
| | `ffmpeg -c copy` returns | 7.7 s | 3.8 s |
| A large file is stored during its delay | From the close to the claim | 2.4-2.6 s | 1.5 s |
| A request runs on the goroutine that has read it, and another reads on after 1 ms | `tar`, with the reported close as a sixth request for each file | 26 s | 22 s |

A goroutine for each request spent 15% of the peer's time on growing its stack. What remains for `tar` is about 0.35 ms for each request, which passes through the kernel, the mount and the peer.

### Third pass

As root, `tar` sets each file's mtime, owner and mode in three calls, and the kernel asks for the set-ID bits before a `chown`. That made nine requests for a file, not six. With `FUSE_HANDLE_KILLPRIV` the
kernel does not ask, and the mount answers a change that changes nothing from the result of the one before, for as long as the kernel could have cached that. The two were not timed apart.

| One run each, on 8 reserved cores beside 24 saturated ones | Seconds | CPU s: file system; `tar` |
| --- | --- | --- |
| Before | 29.9 | 31.9; 2.9 |
| After | 22.7 | 24.2; 2.5 |
| rclone | 22.9 | 23.2; 3.5 |

A program that sets no owner or mode gains nothing. These times are mostly wake-ups of idle virtual cores: the first build took 218 s while the host withheld half of the CPU time.
With about a third withheld, the second took 188 s and rclone 79 s, so the drive's extra process still costs much on such a host.

Two designs were rejected on paper, because each gives up a guarantee. An absent name from a cached listing would hide a file that `put` has just saved. A write that returns before the peer has it would be lost in a kill of the mount.
Storing a clip while it is written cannot bring `cp` and its publication within twice the time of `put`: `cp` and the delay of 1 s alone exceed that.

## Next steps

1. Store a large file while it is written in order. It is copied to the overlay and then to the store.
2. Send fewer requests for a small file: join the mtime with the close. Keep its bytes in the journal.
3. One sequential reader gets 62 to 67 MB/s of the link's 125. The cause is not known; the link's emulation shares the five cores.
