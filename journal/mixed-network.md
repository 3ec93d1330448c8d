# Sixty peers on a mixed network

## Problem

The `cooperative` workload on `--mixed-network` combines NAT, shared LANs, uplinks of 5 to 100 Mbit/s, paused peers and a killed relay. Edits had a p99 of 376 to 638 ms in every
finished run, claims converged within 5 s, and no answer was wrong. But the clips often need more than P5's 90 s to reach all keepers after the paused half resumes.

The seed selects the authors. In seed 1 the slowest has 10 Mbit/s. In seed 2 the author for all 60 keepers has 5 Mbit/s, so one copy takes 84 s and ends about 22 s after the load.
The links would therefore allow the goal in every seed. All runs had 8 cores, with load averages of 15 to 50 during convergence, which may cost time too.

## Attempts

The figures are the seconds until content converged.

| Step | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| With LAN rings | 143, 71, 93 | over 450 | 104 |
| A lease lasts while a reply is awaited | 61, 90 | over 370 | 100 |
| A complete holder with more than 8 watchers sends each part once (dropped) | 95 | 133 | |
| The same with more than 16 (chosen) | 69 | 245 | |
| And keepers wait up to 75 s for such a part, not 45 (dropped) | 96 | over 150 | 91 |

In seed 2 every stalled keeper links to the author, and without the rule each requests the same last parts. In a simulated mesh of 20, the author sent 19 copies, and now 1.2.
The limit of 16 leaves projects alone whose keepers all link to each other. Single runs do not show whether 8 is better.

## What remains

- In seed 2 the author sends all 23 parts at once, so most complete only after the keepers' timeout, and it then got 57 requests for duplicates. Sending a few parts at a time would let them spread meanwhile.
- An author's uplink serves all links equally, so the only copy of its own clip probably competes with copies of other clips that many peers hold. No priority applies across links.
