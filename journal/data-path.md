# Footage through `get`, `put` and `offload`

## Problem

`get` of a directory of clips took four times as long as reading the same files one by one over HTTP, and `offload` was far from its two passes.

## Causes

- The tar writer wrapped each file in a reader to tell its errors from the output's. That hid `WriteTo`, so one goroutine read and hashed every chunk. It now wraps the output instead.
- `net/http` copied the body of a directory's `put` from a pipe in writes of 32 KiB. The pipe now has a `WriteTo` with 256 KiB.
- A confirming device read and hashed in turn. It now keeps one read in flight, in pack order as a rotational disk needs, and hashes up to four earlier ones. The first prototype did that only
  for large records and kept the old loop beside it. Batching adjacent records into reads of 2 MiB covers all sizes with one path.

## Measured

2 GiB in eight clips of random bytes on tmpfs, with all processes pinned to 8 cores of an idle 32-core AMD EPYC virtual machine. Builds without cgo ran alternately, three times each.
The written files were compared with the source. The table has every run, in seconds.

| | Before (`f59a9424`) | With the two stream changes | With parallel verification too (`91ee5f28`) | Target |
| --- | --- | --- | --- | --- |
| `get --sync` | 6.79, 3.52, 3.60 | 1.43, 1.52, 1.40 | 1.44, 1.32, 1.42 | 1.6 |
| `put` | 7.93, 3.25, 3.33 | 1.89, 1.89, 1.90 | 1.89, 1.79, 1.83 | 2.2 |
| `offload --copies 3` | 10.53, 9.06, 8.66 | 7.60, 7.60, 7.56 | 5.72, 5.27, 5.37 | 5.4 |
| `put` until a second peer has it | 3.24, 3.26, 3.57 | | 2.85, 2.57, 2.61 | 2.5 |
| Folder to folder | | | 3.14, 3.15, 2.95 | 3.0 |

The first run of the first column was also the first on that machine. The last column includes the tables of contents. The two stream changes were not timed apart, but
`get` uses only the first and `put` only the second. Both last rows preceded the new transfer scheduler.

`put` costs 9 s of CPU time. In the peer, the boundary search, the write to tmpfs and the naming hash take about a fifth each. With a second peer it is 16.4 s, so eight cores
need at least 2.05 s. Folder to folder takes 18.4 s, or 2.3 s. So those two are within 1.3 and 1.4 times their limit, and overlapping more can gain little without less work for each byte.

Not built: overlapping the phases of `offload`, and sending a file while `put` still reads it.

## With the transfer scheduler

`ee432586` and release 0.2.0 ran alternately on 8 cores of another idle machine of that type, three times each. The figures are seconds, with the CPU seconds of the median run.

| | 0.2.0 | `ee432586` | CPU |
| --- | --- | --- | --- |
| `put` | 9.06, 4.16, 4.08 | 2.21, 2.14, 2.17 | 10.2 |
| `get --sync` | 7.31, 4.07, 4.07 | 1.68, 1.69, 1.62 | 5.0 |
| `put` until a second peer has it | 3.93, 3.56, 4.22 | 3.09, 3.25, 3.19 | 19.4 |
| Folder to folder | 6.79, 3.39, 3.60 | 3.45, 3.38, 3.59 | 20.7 |
| The same on XFS, where the second build [shares blocks](shared-blocks.md) | 32.2, 5.19, 5.12 | 5.39, 5.65, 4.97 | 19.8 |
| `offload --copies 3` | 9.57, 8.89, 10.17 | 6.18, 6.16, 5.85 | 39.4 |
| 100,000 files of 12 KiB, folder to folder | 17.8, 19.1, 22.3 | 26.1, 27.2, 21.9 | 90.3 |
| Their `get --sync` | 13.2, 13.7, 14.6 | 9.78, 9.06, 8.91 | 27.6 |

This machine is about 15% slower than the first: `put` and `get` have not changed since. The three transfers of footage keep 6 to 6.4 of the 8 cores busy, so their targets need less work for each byte.

The 100,000 files are slower than in 0.2.0, and the cause of that difference was not found. In the first 10 s of a profile on a busy machine, the author's folder engine, which is one thread, used 7.0 s and the receiver's 5.1 s.
The author's garbage collector used 11 of its 29 s. Bundle patterns (0.9 s of that thread) and the growth of reply buffers (2.4 s) were removed before the runs above, and were not timed apart. Reaching 11 s needs
an engine that observes, publishes and commits its records in a pipeline.

## Less work for each byte, and more overlap

A build just before `6088d20c` and three variants ran alternately on 8 reserved cores, whose host withheld no time. The other 24 were saturated, which slows these through shared caches and hyperthreads. Seconds, with the median CPU seconds:

| Variant | `put` until a second peer has it | `offload --copies 3` | Folder to folder |
| --- | --- | --- | --- |
| **As it is** | 3.29, 3.42, 3.25 (20.2) | 7.12, 6.86, 7.17 (40.2) | 3.66, 3.85 (21.0) |
| No paired hashes of large chunks (`4c921ff5`) | 3.33, 3.66, 3.44 (21.3) | 7.40, 7.15, 7.40 (43.0) | |
| A prototype that verifies the copies while it reads the card back | | 7.26, 6.60, 6.84 (40.4) | |
| Four jobs for large files, not two | | | 4.01, 4.00 (21.7) |

Pairing saves 5 to 7% of the CPU time. The overlap gains at most 4%, within the spread, and would need a verdict before the card's own checks, so it was dropped. More jobs end together, and then leave more for the receiver.

The CPU time alone is 2.5, 5.0 and 2.6 s of eight cores, against goals of 2.5, 5.4 and 3.0 s. So the goals need every core busy for 87 to 100% of the time, and they are for 70 to 77%. The 19.6 CPU s of one transfer were:

| Work | CPU s |
| --- | --- |
| SHA-256: to name, before sending and on arrival | 4.3 |
| From the CLI through the API's socket | 3.3 |
| Writing both stores to tmpfs | 3.2 |
| TLS, the multiplexer and the link's sockets | 4.1 |
| The boundary search | 1.4 |
| Reading back after the write, and for sending | 1.2 |
| Other | 2.1 |

Two ideas were rejected on paper. A boundary search with AVX-512 needs about 100 vector instructions for 64 bytes, which would save under 1 s. `sendfile` inside the tar stream would save up to 2 s, but the peer
would read the pages after the CLI had checked that the file was unchanged.

### Beside other programs

`184bd233` got only single runs, while the host withheld 27 to 41% of the CPU time. They are up to four times slower than the runs above, and show little more than the order.

| | pmesh | 0.2.0 | Others |
| --- | --- | --- | --- |
| `put`; `get` | 5.7 s; 5.6 s | | `cp` 2.5 s. Debian's restic failed with the script's options. |
| `put` until a second peer has it | 8.2 s | 10.5 s | rsync without encryption 7.2 s; rclone 11.1 s |
| Folder to folder | 14.5, 11.5 s | 13.1 s | Syncthing 2.0.15, 14.0 s |
| `offload --copies 3` | 15.0 s | 16.5 s | |
| 100,000 files, folder to folder | 51.0 s | 50.1 s | That rsync, 10.6 s |
| One small edit, median of 40 | 36.5, 32.5 ms | 80.1 ms | Syncthing 99.4 ms |

## Memory of builds with cgo

With cgo, Pebble allocates its cache with `malloc`, outside the Go runtime's limit, and glibc spreads it over many arenas. Three keepers received a million files of 300 bytes from one
author at the same time, on 8 cores of a busy machine, once. Their peak RSS was:

| Build | MiB |
| --- | --- |
| Without cgo, as released | 445 |
| With cgo | 552, and still growing |
| With cgo and `mallopt(M_ARENA_MAX, 1)` | 413 |

The cost of the shared arena's lock was not measured. The Go limit still does not cover the cache in that build, so a peer whose Go heap alone nears 420 MiB can exceed 512 MiB.
