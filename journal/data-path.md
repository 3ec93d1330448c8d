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

Not built: overlapping the phases of `offload`, sending a file while `put` still reads it, and clones between a folder and its packs.

## Memory of builds with cgo

With cgo, Pebble allocates its cache with `malloc`, outside the Go runtime's limit, and glibc spreads it over many arenas. Three keepers received a million files of 300 bytes from one
author at the same time, on 8 cores of a busy machine, once. Their peak RSS was:

| Build | MiB |
| --- | --- |
| Without cgo, as released | 445 |
| With cgo | 552, and still growing |
| With cgo and `mallopt(M_ARENA_MAX, 1)` | 413 |

The cost of the shared arena's lock was not measured. The Go limit still does not cover the cache in that build, so a peer whose Go heap alone nears 420 MiB can exceed 512 MiB.
