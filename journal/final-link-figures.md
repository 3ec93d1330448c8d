# The last figures of transfers and links

## Question

The development machine lost 40 to 65% of its CPU time to its host, and `cooperative` and T14 did not converge there, nor did T14 with 0.2.0. Had the last changes of the scheduler made transfers slower?
Fifteen VMs with four to eight cores each ran one single-machine measurement of `f696006e`, on tmpfs.

## `cooperative`

    pmesh-cluster generate cooperative --seed SEED --peers 60 --duration 120 |
      pmesh-cluster run - --output results --mixed-network --timeout 150s

Each VM had five cores. The figures are seconds until all content had converged, with the share of CPU time that the host withheld.

| Seed | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 1 | **Over 150** (34%) | 56 (1%) | 73 (1%) |
| 2 | 82 (6%) | **103** (3%) | 72 (3%) |
| 3 | 60 (1%) | **117** (13%) | 56 (0%) |

So three of nine runs miss P5's 90 s, against four of nine on 0.2.0 with more cores. The late runs were idle for 8, 24 and 16% of their time, setup included, and the others for 31 to 44%.
Their claims also took 13 to 15 s to converge, against 3 to 7 s. I take that for a lack of CPU time when 30 peers return at once, but did not profile it. The last one was still advancing when it ended.
Its final reads of unfinished clips count as P1 and `refusal`. No other run had a violation besides P5. Small edits had a p99 of 269 to 786 ms.

## The others

One run each. Syncthing 1.19.2 was to run beside them, but the benchmarks support 1.30 and 2.0, and its trials had not ended at the time limit. So T14 has no figure beside Syncthing.

| Command | Result |
| --- | --- |
| `generate large-file --peers 7 --duration 85`, and `run --uplink-rate 20Mbit/s --uplink-delay 10ms` | Complete 15.7 s after the load; small edits 49 and 99 ms |
| `bench six-keepers` | 101 s |
| `bench home-keepers --scale 0.4` | New file 492 and 801 ms, against a p99 of 446 ms on an earlier build; XML 244 and 402 ms; backlog 86% |
| `bench lan-inbound` beside `bench lan-outbound` | 1.10 copies in and 1.02 out, from 1.37; 1.07 out; both 77 to 78 s |
| `bench link-queue-cubic`, `link-queue-bbr`, `link-competitor-cubic` | 90.8, 89.5 and 8.2% stored |
| `bench link-150ms-cubic`, `link-600ms-cubic`, `link-loss-cubic` | 96.0, 88.6 and 122% stored |

The links of 5 Mbit/s and with jitter were not repeated.
