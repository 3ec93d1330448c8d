# Which speed tricks stay

A trick stays if it gains 5% in a figure that a user sees. Each was switched off alone, and timed alternately with the unchanged program on
an idle 8-core VM with the SHA extensions and AVX-512, in `pmesh-cluster bench large-file` (2 GiB to a second peer).

The first series, on the VMs' disks, made every trick look useful. But it also showed 1.10 and 1.13 for a local put without the socket tricks,
which a local put never runs. A series on tmpfs in each order showed why: the program that runs first in a round is slower, whichever it is.
The benchmark now reverses the builds of pmesh in even rounds. Earlier comparisons with a baseline on VMs had this bias against the newer build.

| Time without the trick over time with it | Without it first (11 rounds) | With it first (9 rounds) | Geometric mean; of CPU time | Decision |
| --- | --- | --- | --- | --- |
| Two SHA-256 computations interleaved | 1.16 | 0.97 | 1.06; 1.09 | Stays |
| Write queue under TLS | 1.13 | 0.99 | 1.06; 1.03 | Stays |
| AVX-512 boundary scan | 1.10 | 0.83 | 0.96; 1.00 | Removed |
| Socket reads in a second goroutine | 1.06 | 0.95 | 1.00; 1.02 | Removed |

Single rounds vary by 20% and more, so the two that stay are near the limit of this measurement. Commit `ce51974` has both removed tricks.

`PMESH_TUNING` went too, with the eager tree and the fixed batch interval that only it selected; commit `5486322` has them, and
[Claim dissemination](claim-dissemination.md) their figures. On scaled-down workloads the eager tree saved about 6% of the bytes for a higher p99.
Pulling all small content took 15% more CPU time, and sending up to 16 KiB with the claim raised T13 from 1.09 to 1.35-1.46. No batching took 15 to 50% more CPU time.

The store still lowers `GOMAXPROCS` while it creates Pebble's cache. Pebble has no public setting for the number of shards, and the
alternative, a cache of 16 MiB for each core, breaks T9's memory limit on 32 cores. [70 million chunks](seventy-million-chunks.md) has the gain.
