# Packets and links that no edit needs

## Problem

At full size, socket calls and Go's scheduler were the largest costs of a peer. The mesh dialed about 200 links a second, a host had 46 against a goal of 30, and the founder over 400.

The shared machine had a load average of 500 to 1,200 and lost up to 59% of its time to its host, so the local figures here are counts and not times.

## Where the writes came from

Temporary counters in `households` with 60 peers, 40 s of load and buffers of 50 ms. One run, in which 10% of the packets were late.

| Cause | Thousands of socket writes | Change |
| --- | --- | --- |
| Calls, of which there were 8,400; by subtraction | About 90 | A needed link keeps one stream for the next call, which then takes two writes. |
| Blocks of content | 42 | |
| Claims, offers and requests | 66 | |
| Acknowledgments of blocks and probes | 30 | Fewer probes |
| Acknowledgments of control messages, once a second on each link | 22 | |
| Probes behind the last message of a link that had lost a segment | 21 | Behind control messages, only above 3% loss |
| Reports and pauses of households | 20 | |
| Heartbeats | 10 | They go one way: 4 writes a second instead of 10. |
| All | 297 | |

Every attempt to repeat that run after the changes had 36% or more of its packets late, so their gain in writes and CPU time is not measured.

**Wrong guess.** I had expected acknowledgments of blocks and heartbeats to lead. A call opened a stream, negotiated its protocol, and closed it from both sides.

Not built: calls as frames of the control stream, where a session that is slow to read would hold them back; and an acknowledgment for every second block, which takes samples from the link controller for 4% of the writes.

## Reachable devices named relays

The full-size logs had four relays in 70% of the failed dials, although every port of that run is forwarded. Of 260 devices with enough such dials, 238 named two relays, and 161 the founder.
A device joins through its household's host, took that as its first relay, and asked it for the dial-back. On a LAN that cannot succeed, and the result stood for three minutes.
Meanwhile each dial that took over 100 ms also linked to both relays, and no log showed those links.

The test now uses a link that leaves the LAN, and is repeated as soon as one exists. Among 30 peers, 25 had ended as unreachable, and now none. Links that only a relay flag kept fell from 0.8 to 0.01 for each peer.

| Full size, one run each on different VMs | Links: mean; median host; founder during the load |
| --- | --- |
| Before: 40 edits a second with documents | 30; 46; 380 to 490 |
| After: 80 edits a second | 24; 33; 39 to 76 |

The second run also has changes to the pool and to pushing, so this is not the gain of one change. It had no debug logs, so the rate of dials is unknown.

## Links under overload

At 200 edits a second an early build had 110 links for each peer. With the later budgets for searches and for slow dials, and before any change above, three full-size runs had 34 to 38.
I therefore added no cap. It would have to exempt the search of all subscribers, on which the 90 s of convergence depend. That search still takes single peers to over 300 links for about 15 s.

**Wrong guess.** I first blamed the founder's links on the rings of the 61 projects that it had created, and planned to make it a hub.

## Footage on a full downlink

The household that had 27% of the slowest edits had [measured a wrong rate](link-measurements.md#the-ranking-of-households). In three later full-size runs, 209 of 210 slow households ended with a download rate in their class.
One announced four times its rate at the end of the run with 200 edits a second, cause unknown. An announced download rate never falls on the same network.

## Beside a TCP upload (T30)

A trace of the window showed two faults. Its size was set once, from the delay at that moment. And it was halved as unused while TCP's slow start, at a round trip of 1 s, held its blocks.
It now keeps a constant rate. In single runs, the bytes sent rose from 9.9 and 10.1% to 12.8%, and those stored from 7.3 and 8.2% to 9.1%.
Side by side under heavy steal, they were 7.9 and 5.0% before, and 13.1 and 9.8% after. Three more runs stored 1.6, 7.7 and 7.9%, so the goal of 10% is still missed.
A quarter of the time goes to the pause in which all devices check whose queue it is, and the first seconds to TCP's slow start. A higher rate would exceed the share of 16% that the simulation allows.

## Idle traffic (T34)

| One run each | MB a day |
| --- | --- |
| Before | 52.3 |
| With three false wakes | 212 |
| Without TCP's keepalive, which Go sends after 15 s | 44.2 |
| And with the fix below | 49.7 |

The false wakes probably explain the 166 to 185 MB that were once reported. Each reset all retry delays, which took the dials from 40 to 300 a minute.
The counters showed no pause of the process. The lateness of the poll was measured after the listing of the interfaces, and I assume that this waited for the kernel while other tests created namespaces. It is now measured before.

## Five devices that are cut off together (T19)

Simulated with the real selector among 600 devices, on 20 sets of five. A dial takes 0.2 s, or fails after 3.5 s. The time runs from the loss of the links until an edit has reached all five.

| First dials at once, while a device has edits | Median; longest, s |
| --- | --- |
| 24, as before. Real processes had a p99 of 20.7 s. | 20; 36 |
| 256, once few links remain | 3.6; 6.0 |
| 512, once few links remain | 2.6; 4.4 |
| 384, once 14 of the last 16 first dials have failed (chosen) | 5.4; 6.7 |

The goal of 3 s is missed. The faster two cannot tell silent devices from slow ones: a peer that resumes on an overloaded machine has no links either, and its hundreds of dials would all succeed.
Only a dial's timeout shows the difference, so the first 3.5 s are the price.

My first benchmark on real processes gave 1.4 s, because the five included the founder, which all of them dialed as a relay.
Without it, five keepers that restarted without their recent devices took 8.0 s for the slowest of three edits. That benchmark is not in the repository, and did not run on the old code.

## The last runs

`184bd233` beside the build before these changes, on eight cores that lost 38 to 49% of their time to the host. One run each; footage stored, as a share of TCP's rate, and the median ping.

| Benchmark, with CUBIC | Before | After | Another run after |
| --- | --- | --- | --- |
| `link-queue`, twice | 45%, 95 ms; 39%, 103 ms | 40%, 156 ms; 43%, 101 ms | 34%, 96 ms |
| `link-jitter`, twice | 79%, 91% | 80%, 82% | 0% |
| `link-150ms` | 84% | 88% | 67% |
| `link-600ms` | 85% | 82% | 31% |
| `link-loss` | 103% | 88% | 41% |

So these runs neither confirm T30 and T31 nor exclude a small regression. They do show that long stalls still starve footage. `relay-copies` gave 1.05 copies, and `lan-outbound` 1.32.
Four devices behind one router had 148 NAT entries, 478 at most after 24 of 34 devices went silent, and 158 after four minutes.
