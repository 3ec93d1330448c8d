# Devices that share a LAN (T33)

## Problem

Three keepers in one room had unrelated ring positions. Each fetched its own copy of a file, and each served about six outside neighbors.
`lan-inbound` and `lan-outbound` count the packets on their router's uplink while 128 MiB reach them and 24 other keepers.

## Finding the LAN

Address records list private addresses, but half of all homes use 192.168.1.0/24, so a ring over matching addresses would mostly select strangers through relays.
That was rejected without a run. The ring uses what mDNS has found. The fetch rules depend only on the link, so they also work between devices that are neighbors by chance.

## Inbound

A fixed owner for each part, by hash, needs no messages, but the owner may have no neighbor that holds the part. So a device reserves a part when it is about to request it,
and waits a few milliseconds for a conflicting reservation. The first run gave 1.06 copies, of which about 0.04 are packet headers.

At first a fetched part also counted as external. The LAN then uploaded 0.03 to 0.09 copies, and all 27 keepers took 112 to 142 s. Now it passes each part on once: 1.09 to 1.17 copies in, 1.03 to 1.07 out,
and 90 to 125 s. Release 0.1.0 moves 2.4 to 3.2 in and 1.3 to 1.5 out, but takes 90 to 95 s. I had guessed that the idle uplink explained that difference. It does not, and the cause is unknown.

## Outbound

The outside keepers must wait for each other although the LAN could serve them, so every mistake costs a timeout and then duplicates.

| Step | Copies | Time |
| --- | --- | --- |
| Release 0.1.0 | 2.74 | 121 s |
| External parts are announced and refused; a keeper waits 15 s | 1.94 | 130 s |
| It waits up to 45 s. I had guessed that 15 s was shorter than a chunk's transfer. | 2.33, 1.50 | 181, 141 s |
| A LAN link is recognized even if its first round trip was slow | 2.13, 1.94 | 176, 165 s |
| Parts are released when their link closes while the remote watches the tree | 1.71 to 1.87 | 154 to 166 s |
| They are released even if the remote had stopped watching | 1.35, 1.16 | 93, 87 s |
| A lease lasts while a reply is awaited | 1.18 to 1.57 | 87 to 99 s |
| An idle link that closes releases no old parts (chosen) | 1.06 to 1.08 | 88 to 97 s |

A log of every request showed three causes, none of which the simulated mesh has, where the first version already gave 1.03:

- A link between two of the three devices had measured over 10 ms while the processes were busy, and was a slow link from then on. Their local copy made every part external. It was also paced.
- Outside keepers reach an author behind NAT through a relay, request a chunk, and replace the link with a direct one a moment later. The request is lost.
- A link to the author had a lease of 10 s that only a complete chunk renewed, and closed 10 s later. With 18 links on 20 Mbit/s, a large chunk takes longer than that, and was discarded when nearly complete.
  This fault did not depend on LANs.

## The trade-off

Sending each part once is slower than necessary if the LAN's uplink is much faster than those of the other keepers. A keeper that gets 5 MiB/s from a source therefore does not wait.
Between that rate and a home uplink's, the cost was not measured. Readers, followers and hosts never wait, because no ring connects the devices that fetch the same file.

## Tests

`TestFileCrossesTheUplinkOfALANOnce` covers both directions, and three other tests in `lan_test.go` cover the timeout, a closed link and a silent neighbor. They need the new link property, so they cannot run on 0.1.0; the benchmarks show the fault there.
