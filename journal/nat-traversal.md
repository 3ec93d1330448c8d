# Reaching members behind NAT

## Problem

Most members cannot accept connections, and no server is special. Two public members may also be cut off from each other only.

## Decisions

These were made by reading libp2p's source. The alternatives were not built.

- **Reservations on demand.** libp2p's relay needs the target to have reserved. That leaves out a public target, which has no
  reason to. Here the dialer asks the relay, which links to the target and has it reserve. One mechanism then covers NAT and cuts.
- **libp2p's simultaneous connect without its hole-punch service.** The service needs the identify protocol on every connection,
  and tries only when the circuit opens. A call on the relayed link exchanges the addresses, and can be repeated.
- **Invites are forwarded, not relayed.** A circuit for a joining device would also be open to an expired invite. Plain
  forwarding would show the secret to the forwarder, so the request is encrypted to the issuer.

## Results

`pmesh-cluster run --nat 80` on `shoot-week`, 100 peers, 60 s. A quarter of the routers pick random ports, so at most about 56% of
the pairs behind NAT can be punched. Links are counted at the end of the run. The load average was 300 to 425.

| Seed | Convergence of content | Direct links | Of those, punched | Relayed | Relays killed in use | Small edit p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.97 s | 874 (81%) | 221 | 208 | 2 | 1,034 ms |
| 2 | 1.65 s | 832 (76%) | 244 | 268 | 3 | 724 ms |
| 3 | 2.13 s | 877 (82%) | 300 | 194 | 5 | 567 ms |

No run had a violation. An earlier run of seed 1, at a load average of about 100, had a p99 of 85 ms.

Time for a new 1 MiB file to arrive in the lab's tests, in two runs at load averages of 600 and 900. The second column is the next
transfer, with no fault.

| Event just before the write | With the event | Without |
| --- | --- | --- |
| The relay is killed | 1.4 s, 2.6 s | 0.7 s, 2.2 s |
| The relay goes silent | 4.0 s, 5.8 s | 0.6 s, 2.0 s |
| One-way cut between two public keepers | 6.5 s, 9.1 s | 0.6 s, 2.2 s |
| Both laptops move to an isolated LAN | 2.9 s, 3.8 s | 0.8 s, 2.4 s |

## Failures and their causes

- **No port was ever mapped.** go-libp2p v0.52 looks up the gateway with the address 0.0.0.0, which go-netroute v0.4 rejects on
  Linux. Its NAT-PMP client also ignores the port that the router grants. We call go-nat-pmp directly and keep libp2p for UPnP. Both
  were then run once against miniupnpd 2.3.1 in a lab router, and a second peer joined through the mapped port.
- **5 of 30 runs of `linkbench` with seven links had a dial that timed out.** Dials from behind NAT start from the listening port,
  and the relay selection cancels its losing dials, so the next dial had the ports of an aborted one. I did not capture the packets.
  With one use of the listening port for each destination in 2 minutes, 60 of 60 runs connected.
- **A laptop back in the office never showed a LAN link.** Seen once, and not in ten repeats. By the code, a link that opens before
  the next interface poll is classed as direct, and is then rate-limited for good. The poll now closes links whose class has changed.
- **Punches fail after a partition,** with "cannot assign requested address" on one side: 170 log lines in one run, and 96 with a
  20 ms round trip. The likely cause is that the router still has the old connection, so the first SYN reaches the listener before
  the other side dials. The link stays relayed meanwhile. Not fixed.

## A hello for any device that mDNS announces

A peer dials an unknown device that it finds by mDNS, because that may be a new member. Its hello then gave any stranger on the LAN
the mesh id, addresses, and device and member names. Asking the unknown side to go first fails when neither knows the other. So the
listener now first shows that it knows the mesh id. A revoked device or the holder of an old invite still can.

## Punches after a partition, tried again

`TestHoleIsPunchedAgainAfterAPartition` cuts two homes apart until both have closed their link. In three of three runs the link became direct again after the heal. The runs with `--nat 80` were not repeated.
A link that stays relayed still syncs, so this breaks no promise.
