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

**A later change of the link controller took the first frame to 1.15-1.6 s.** It takes the rate during TCP's slow start for the path's capacity, 1.7 MB/s in one trace,
and then paces at 4 to 5 MB/s. A first correction did not end that on this link.

## The other reads

| | Before | With the later controller | rclone | Goal |
| --- | --- | --- | --- | --- |
| Seek, median of 6 | 0.45-0.47 s | 0.30-0.41 s | 0.24-0.38 s | 0.6 s |
| Sequence, frames a second | 38-39 | 36-42 | 14 | 29, at 2 MB |
| Received for `ffprobe` | 9.1-14.6 MB | 12.7 MB | 7.4-8.8 MB | 4 chunks, or 8 MB |

Delaying the peer's read-ahead until 4 MiB had been read gave 7.0 MB. It was withdrawn, because a player's small sequential ranges then got none.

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

## Next steps

1. End the false capacity in the link controller.
2. Store a large file during its delay, or while it is written in order. It is copied to the overlay and then to the store.
3. Keep small files in the journal, and let the mount answer a lookup of an absent name from a listing.
