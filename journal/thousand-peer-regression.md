# The regression at 1,000 peers

## Problem

After the push tree and the batching by cost, `shoot-week` had a p99 of 432 to 468 ms against 130 to 252 on `8402b36`, `hot-folder` converged in 9 to 10 s against 7 to 8, and both took 20 to 30% more CPU time.
The guess was that the tree's links had become claim channels.

## Causes

That guess was wrong for `shoot-week`. With those links taken out of the flood, 300 peers went from 145 to 138 ms and from 54 to 53 s of CPU time, against 64 ms and 41 s. The change stayed, since it spares each tree link its exchanges. The claims of edits still cross the tree, which has fewer hops than the rings.

The timeline had the cause: the p99 is the first edit of the project that all peers keep. At that moment every keeper ranked all keepers, dialed its parent, and pulled by watching four neighbors, in 14 messages where `8402b36` needed two.
Each row adds one change to the row above. They are single runs of 200 peers on five otherwise idle cores.

| | p99, ms | CPU, s | Bytes for each missing byte | Links |
| --- | --- | --- | --- | --- |
| `8402b36`, twice | 146; 275 | 27; 29 | 1.10 | 21 |
| Content-only links | 445 | 35 | 1.31 | 24 |
| Without a tree, ask only the claim's sender if no uplink separates it | 433 | 31 | 1.19 | 23 |
| Spread the first dials over 0.3 to 1.8 s | 207 | 27 | 1.26 | 25 |
| Dial no better parent than one on this machine, twice | 250; 295 | 31; 33 | 1.18-1.21 | 21 |
| Wait 50 ms for a push, not 5 (kept) | 151 | 29 | 1.17 | 21 |
| Instead of the last two, no tree at all, twice | 236; 263 | 30; 31 | 1.12 | 21 |

Only the gain of spreading the dials is larger than the noise of the p99. The others show in the bytes and the links.

The other changes, each measured beside its predecessor:

| Change | Measurement | Without | With |
| --- | --- | --- | --- |
| No lookup of a new claim's arrival time, and the store's Bloom filter from 1,024 blobs on, not 8,192 | Their share of a keeper's commit in `hot-folder` | 21% and 8% | Not profiled again |
| Those two and the next | `hot-folder`, 150 peers, 500 changes a second, twice: CPU; convergence | `8402b36`: 68 s; 4.4 s | 58-60 s; 3.1-3.7 s |
| Cancel a wide search when a partition heals, and dial only the first successors | `retagging`, 150 peers on a busy machine: links; TLS handshakes | 27; 2.5 s | 23; 1.7 s |
| Grow each task's stack once, at its start | Copying stacks in `shoot-week` at 200 edits a second | 4.9% of the CPU time | 3.0% |
| The same, a skipped lookup, and the wider search below | `retagging`, 1,000 peers: p99; CPU | 6.6 s; 421 s | 4.4 s; 396 s |

The price of batching by cost remains: the median of that hot folder is 180 to 190 ms, against 70 to 120.

The first form of the restart also canceled the slow dials of a starved process at its start. It now needs a link that has failed.

## Results

1,000 peers on 32 cores, 12 s of load, alternately, without a violation. The VM's host was busy, so the same build varies by a factor of five. `2f3eab42` has the changes of the first table, and the last build all of them.

| | `8402b36` | `2f3eab42` | `8402b36`, an hour later | The last build |
| --- | --- | --- | --- | --- |
| `shoot-week`, seeds in order: p99, ms | 316; 448 | 507; 221 | 1,613; 463; 639 | 1,745; 1,256; 385 |
| Its CPU time, s | 218; 208 | 256; 208 | 316; 266; 272 | 303; 299; 253 |
| `hot-folder`: convergence, s; CPU, s; p99, ms | 5.9; 422; 334, on a quiet host | 12.9; 669; 12,035, on a busy one | 7.9; 498; 355 | 6.0; 487; 780 |

So `hot-folder` converges sooner again, with a higher p99. `shoot-week` is within the noise of `8402b36`, and **not shown to be faster**. Its first second is slower in all five pairs, at 387 to 954 ms against 72 to 275.
That is when all projects build their trees, and it is the next thing to profile. `three-way` was not repeated at this size.

On five otherwise idle cores, `shoot-week` at 200 peers had a p99 of 202 to 363 ms against 191 to 385, and 28 to 29 s of CPU time against 23 to 28, in three pairs. One pair of `three-way` at 160 peers converged in 3.9 s on both, with 35 s of CPU time against 30.

## What stands in the way

- **`shoot-week` at 200 edits a second** has a p99 of 6.1 s. It stays below 1.2 s for seven seconds, and then the 32 cores are full: 455 s of CPU time, or 2.9 ms for each delivery, against 384 s that they have during the load.
  The profile is flat. Sockets and the scheduler have a third, storing and resolving content a tenth, and the commit of claims another. A delivery is about ten messages, five of them copies of the claim.
  Announcing on the rings late and in batches, while the tree works, would save an estimated 15 to 20%. It was not built, because it delays exactly the edits behind a failed parent, and separate machines do not need it.
- **`retagging`** costs about 450 µs for each delivered claim beyond `shoot-week`, with the heal and the backlogs, against a goal of 120. The fixed part of a batch is paid by processes whose caches are cold.
- **`idle-projects`** is at its goal of 500 ms: 462 to 509 ms in five runs. The claim arrives after 270 to 400 ms at the p99, and its content 100 to 200 ms later. Trying two linked successors and four dials at once after a silent one changed nothing
  (505 and 462 ms against 509 and 488). So the likely cause is that two or three devices in turn each wait 150 ms for their own silent successors. A shorter timeout was not measured.
- **T29.** 63% of a keeper's time goes to compressing the versions that it has rebuilt from deltas: 9 ms each, with cold caches. zstd's fastest level halves that for this table, but gains little on source code or XML and stores 8 to 11% more of them.
  Even free compression would leave about 15 s of 32 cores for 90,000 versions. 48 peers on five cores take 7 s.
