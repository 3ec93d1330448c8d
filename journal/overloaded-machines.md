# Fewer messages and wake-ups on an overloaded machine

The tree and one ring is in 0.3.0. The limit to one thread is not: it helps only where hundreds of peers share a machine, and came too late for the whole test suite.
The commit "Run a light peer on one thread while the machine is overloaded" has it, and the next one removes it.

## Problem

After [the regression](thousand-peer-regression.md), `shoot-week` at 1,000 peers still took 5 to 9% more CPU time than on `8402b36`, and collapsed at 200 edits a second.
All runs here have 1,000 peers on a 32-core VM, 12 s of load and no violation. *Steal* is the CPU time that the host withheld during the whole run, setup included. From about 100 s on it decides the result.

A system-wide profile of the load at 50 edits a second had 82 s in the kernel, of which about 36 s were wake-ups and context switches, and 47 s in the Go runtime. No package of pmesh had over 3 s.
There were 3.5 million context switches. The p99 is that of two edits of the project that all peers keep: each is a burst of 1,000 deliveries of about ten messages.

## Experiments

One run each of seed 1, with one switch in a throwaway build.

| Edits a second | Variant | p99, ms | CPU, s | Million switches | Steal, s |
| --- | --- | --- | --- | --- | --- |
| 50 | `8402b36`, twice | 283; 329 | 211; 213 | 3.2 | 34; 20 |
| 50 | The start, three times | 495; 384; 431 | 230; 225; 221 | 3.5 | 23; 7; 15 |
| 50 | No pings for [silent neighbors](silent-neighbors.md) | 273 | 205 | 3.4 | 5 |
| 50 | Claims on the tree and one ring, and late announcements elsewhere | 273 | 199 | 3.4 | 4 |
| 200 | The start | 12,007 | 523 | 5.3 | 1 |
| 200 | The tree and one ring | 5,511 | 407 | 5.7 | 2 |
| 200 | `GOMAXPROCS=1` in place of 2 | **1,067** | 363 | 4.2 | 5 |

The last row was the surprise, since [an earlier test](wake-up-cost.md) had found only 10%. Each goroutine that a message readies wakes the idle thread, which spins, finds nothing and sleeps.

## The tree and one ring

It applies only to a keeper whose channels all stay on its LAN or machine. Across uplinks a ring is often the shorter path and links fail more, and the change was not measured there. So `households` does not use it.
It keeps the pings, on one ring instead of three. A silent neighbor, or a request for an announced claim, restores the flood for 10 s, so sleepers cost 150 ms and not the second of an announcement.

## When to use one thread

| Design | Result |
| --- | --- |
| Always, with more threads once a CPU-time timer shows heavy work | Not built. A blocking system call holds the only thread for up to a millisecond, so the drive and folders would slow down without ever looking heavy. |
| When the probe of the claim queues finds its timers late | 200 edits a second: 5,856 ms, 446 s, 5.1 million switches (steal 47). `retagging`: 5,128 ms, 370 s (38). It reached only the peers with over six claims a second, and the others' footage is most of the cost. |
| **A timer of the process is late, and the machine has more runnable threads than cores** | Chosen. 200 edits a second, seed 2: 1,622 ms, 352 s, 4.8 million (1). Seed 1: 13,198 ms (176). `retagging`: 6,409 ms, 377 s (24). |
| For comparison, `GOMAXPROCS=1` from the start | 50 edits a second: 302 ms, 173 s, 2.4 million (65). `retagging`: 3,796 ms, 332 s (5). |

All rows include the tree and one ring. The chosen rule gets only part of the last row's gain, because it needs a late sample first and ends after 10 s. In return an idle machine never sees it.
Its gain by itself is not separated from the noise: no pair of runs had the same seed and steal. A limit that begins in a run's setup can last into its load.

## What stands in the way

- **200 edits a second** fills the 32 cores, so the goal of 2 s holds only while the host withholds nothing.
- **`retagging`** stays below 1.3 s until the heal. Then the cores are full, the one writer's saves take over 6.7 ms, and its own queue is the whole p99. It costs 320 to 430 µs for each delivery beyond `shoot-week`, against a goal of 120.
- **T29** took 36.5 s (profiled), 29.8 s, and 28.5 s with the thread limit. [The series](version-series.md) had brought it from 51 s. The keepers write 11 to 12 GB for 90,000 versions, in about 550 s of CPU time, which is 17 s of all cores.
  In the last third the cores mostly wait for the one disk, and the merge adds about 4 s. Only storing deltas, or putting versions off, could reach 20 s. On separate machines each keeper needs 2 s.

## Final timings

Seeds 1 to 3, alternately, with 1,000 peers for 12 s on a quiet host (at most 3 s of steal in a run). No run had a violation. `a64382d0` has neither change, and `1cbebc3` ran under its own `pmesh-cluster`.

| | `a64382d0` | `8402b36` | With both changes | `1cbebc3` |
| --- | --- | --- | --- | --- |
| `shoot-week`: p99, ms | 298; 390; 228 | 157; 168; 202 | 259; 287; 234 | 209; 230; 287 |
| p50, ms | 19; 19; 18 | 17; 15; 16 | 21; 17; 18 | 21; 18; 19 |
| Convergence, s | 2.7; 2.2; 3.8 | 1.2; 0.9; 1.0 | 3.7; 2.2; 2.9 | 2.8; 2.3; 2.1 |
| CPU, s | 210; 209; 198 | 193; 182; 183 | 198; 189; 185 | 234; 203; 207 |
| `three-way`: p99, ms | 995; 425; 504 | 1,384; 2,581; 1,876 | | |
| Convergence of claims, s | 3.6; 3.3; 3.3 | 4.0; 3.8; 4.1 | | |
| Convergence of content, s | 4.9; 4.9; 3.8 | 4.1; 3.9; 4.3 | | |
| CPU, s | 245; 238; 235 | 260; 232; 254 | | |
| `hot-folder`: p99, ms | 270; 360; 263 | 604; 586; 248 | | |
| Convergence, s | 6.7; 7.6; 7.2 | 6.2; 6.2; 5.8 | | |
| CPU, s | 474; 512; 494 | 441; 435; 432 | | |

All meet T1 and T2, but **`shoot-week` is slower than on `8402b36`, and `hot-folder` converges later**. One earlier pair had shown the opposite for `hot-folder`.
The two changes remove most of the added CPU time and not the added latency: the first second has a p99 of 233 to 460 ms with or without them, against 46 to 194. Its cause was not found; the cores are two thirds idle then, and no further files are created.

The released code (`f669eb2a`, with the tree and one ring) then ran seed 1 once, on another VM, without a violation. `shoot-week` had a p99 of 333 ms and 211 s of CPU time, against 171 ms and 201 s on `8402b36`.
`three-way` had 834 ms and converged in 4.3 s. `hot-folder` had 381 ms and converged in 8.2 s, with 520 s of CPU time. So this run does not repeat that change's gain in CPU time.
