# Claims that arrive seconds late in a sleeping mesh

## Problem

With hundreds of idle projects and half of the peers asleep, a few keepers got a claim 2 to 6 s late, and the cause was unknown. The workload `idle-projects` reproduces it. At 600 peers on
`8402b36`, 11 of 2,490 samples took 0.5 to 6.1 s and the next took 29 ms. All 11 were saved in the first 7 s after the peers fell asleep.

A sleeping device closes no link, and an idle link is pinged only every 25 s. With half asleep, one keeper in 64 has lost all six neighbors, and nobody knows. The first claim starts the clock of its predecessor's link, which closes
after 4 s. If the next successor has a link through another project and sleeps too, that takes 4 s more.

## Options

| Option | Why not |
| --- | --- |
| Ping idle links more often | Idle traffic (T34), and it only shortens the window. |
| Close links sooner | A slow device would lose its transfers. |
| More rings | A fourth costs a third more messages for every claim. |
| **Ping with the claim, and pass over a successor that does not answer** | Chosen. The link stays, so a wrong guess costs one dial. The pong replaces the delayed acknowledgment that a rare claim causes anyway. |

Only a link that has been quiet for a second is pinged, so a busy project sends none. A device that fell asleep within that second is found by the next claim, or after 4 s as before.

## Result

`idle-projects` at 600 peers for 20 s, one run on a shared machine: the slowest claim was applied after 476 ms, and the p99 was 365 ms. Those times include the wait for content to share the fsync.
The simulated test has a keeper whose neighbors all sleep get the claim within 500 ms.

## Overload

A processor that is overloaded looks like silence, and dials load it further. In `retagging` on an overloaded machine, most suspected neighbors answered later once the partition had healed: about 50 a second among 1,000 peers, beside 1,500
dials a second from other causes. So a check that itself runs 25 ms late decides nothing, and a late answer lengthens the timeout for 30 s.
