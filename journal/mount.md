# Mount: immutable inodes, read-ahead and range fetches

All figures come from a 32-core machine that other jobs kept at a load average of 110 to 870. Wall times are therefore noisy, and
CPU times are the better comparison. The file is 1 GiB of random bytes.

## Versions and the kernel's caches

The kernel keeps one size and one page cache for each inode. With one inode for each file, a reader of the old version and one
of the new would share pages. Invalidation races with reads in flight, and direct I/O gives up the page cache; neither was
built. Each version gets its own FUSE node id under the same inode number, so nothing is ever invalidated.

That leaves the cache of names, which lasts 500 ms. `open` asks the peer and answers `ESTALE` for a superseded version, and Linux
resolves the path again. It does so only once, so the second attempt of a thread is always accepted.

`GET /v1/files?version=` looks the version up by path, which a move changes. The content route names the tree instead and has no
handle on the peer, so a restart of the peer costs a retry.

## Sequential reads

The goal is 500 MB/s. The first version read 472 to 701 MB/s with 2 MiB chunks and 181 to 375 MB/s with 4 KiB chunks. `pmesh cat`
was as slow with small chunks (269 to 303 MB/s), so the limit was the peer. Its profile had 48% in index lookups, with one
iterator for each chunk, 16% in one `pread` for each chunk and 14% in SHA-256.

| Peer, 4 KiB chunks; three alternating runs, load 130 | MB/s | Peer CPU, s/GiB |
| --- | --- | --- |
| One lookup and read for each chunk | 235, 261, 206 | 8.0, 7.3, 7.4 |
| `Store.AppendBlobs`: one iterator, adjacent records in one read | 286, 276, 296 | 5.6, 5.9, 5.4 |
| Also 1 MiB instead of 128 KiB segments in long reads | 342, 394, 399 | 4.7, 4.6, 4.5 |

Lookups were still 44% after the first change: refs are random, so each is a seek of its own.

Reusing block buffers cut the mount's CPU time from 2.4-2.8 to 1.4-2.0 s/GiB, in six alternating pairs.

| Final code | 2 MiB chunks | 4 KiB chunks |
| --- | --- | --- |
| `BenchmarkRead`, one process, load 270, MB/s | 470, 631, 651 | 374, 529, 585 |
| Separate processes, load 200, packs in the page cache, MB/s | 430, 552, 481 | 473, 367, 418 |
| The same, packs dropped from the page cache | 369, 475, 437 | 408, 317, 382 |
| `pmesh cat` in the same runs | 773, 746, 808 | 448, 446, 534 |
| 64 KiB at a random offset, p50 and p99 of 300 | 5.9 ms, 17.1 ms | 4.1 ms, 12.2 ms |

So the goal is reached in some runs and not in all. It has not been measured on an idle machine.

## A directory of 50,000 entries

`ls -l` takes 3.2 to 3.5 s, against 2.2 to 2.4 s for `pmesh ls`: attributes come with each page. The guess that this covers
other programs was wrong. `find -size` lists everything first, the names expire, and each child costs a request: 68 to 80 s.
Listed entries now stay in the mount until the project's next `applied` event. In alternating runs a `stat` after a listing fell
from 1,140-1,365 µs to 44-99 µs, and `find` takes 7.8 to 9.0 s. A project that receives claims all the time does not gain.

## Streaming

`FetchTree` takes a subtree, but the subtrees of a range are known only from the nodes above it. `FetchRange` transfers those
nodes alone, one level at a time, and then the subtrees. A download that loses its last reader drops to background priority.

The background transfer of the rest has a cost. Ten random seeks on a new follower over loopback, with 2 MiB chunks, took 55-531
and 7-529 ms (medians 155 and 308) with it, and 42-441 and 32-81 ms (medians 98 and 47) without. In an earlier run, beside a
race-detector test, the slowest seek took 3.3 s. The cause was not profiled; a requested chunk shares the bulk pack and its
fsyncs with the background's. The transfer stayed at first, so that an opened clip became usable offline.

It was removed when range reads became the default. In a trial, a probe of a clip's header downloaded the whole clip, and a media
browser would fill a small disk that way. `pin` and `fetch` make a file usable offline. Numbered files that are opened in ascending
order are read ahead instead, because each frame of an image sequence otherwise costs its own round trips.

A new follower for each test, a 40 ms round trip at 1 Gbit/s between two network namespaces, ffmpeg on a 1.7 GB MJPEG clip and on 240
frames of 2.4 MB. Three alternating rounds at a load of 130 to 1,400, so the times are noisy.

| | Read-only mount | 0.2.0 with `--stream` | rclone mount over WebDAV | Goal |
| --- | --- | --- | --- | --- |
| First frame, s | 1.29, 1.28, 1.40 | 1.31, 1.34, 1.44 | 0.57, 0.36, 0.46 | 0.6 |
| Seek, median of 6, s | 0.40, 0.51, 0.55 | 0.30, 0.26, 0.79 | 0.46, 0.30, 0.42 | 0.6 |
| Sequence, frames a second | 25.4, 25.8, 26.0 | Not run | 8.6, 10.2, 12.0 | 29, at 2 MB |

[Drive speed](drive-speed.md) has what then shortened the first frame.
