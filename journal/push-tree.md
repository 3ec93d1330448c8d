# A push tree that survives slow and lost forwarders

## The problem

At full size, one forwarder that was slow but alive took the p99 of edits from about 1 s to 4.9 s ([the runs](households.md)). Its heartbeats passed, so its children stayed.
Its announcements passed too, so each device below it waited the full 10 s before it pulled. A simulated crew of twelve with a root at 4% of its announced rate reproduces that: a p99 of 9.3 to 11.6 s, for as long as the fault lasts.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Who notices a slow forwarder? | (a) The child, by the time from a claim to its content. (b) The sender, by its queue. (c) The child, by pings. (d) The receiver, by a timestamp in each block. | (d). (a) blames the parent for a slow author. (b) misses a process that reads late, and (c) a queue of edits. Only (d) was built. |
| Is the parent slow, or this device's downlink? | | If the transport finds the downlink full, or most edges are late, the cause is here, and the children are told to leave. Otherwise try the standby, at intervals that double. |
| What happens to the edits that a failed forwarder holds? | (a) Each device below pulls them. (b) The ends of the new edge offer each other their recent bodies. | (b), with (a) behind it. A pull needs two or three round trips, and all pull from the few that have the edit. |
| Who stops a push of known content? | (a) The author. (b) Any device that has it. (c) A device that has it and has no target left. | (c). The author cannot know what the keepers hold. With (b), a forwarder that has pulled from an author on its LAN would cut off the whole tree. |
| Is a follower a leaf? | (a) If a pin covers the project. (b) While it fetches every edit. | (b), which also covers a folder of the one busy directory, and ignored paths. |

## Each change's gain by itself

The tests of `internal/network/push` run the engine in simulated time, on ideal links, with 8 edits a second.

| Change | Case | Without it | With it |
| --- | --- | --- | --- |
| Leaving a late parent | The root's uplink falls to 20 Mbit/s: p99 in the first 5 s; afterwards | 9.6 s; 9.3 s | 1.7 to 2.2 s; 0.14 s |
| Telling the children to leave | Its downlink falls to 2 Mbit/s | 11.6 s; 9.6 s | 1.4 s; 0.15 s |
| Offers on a new edge | The root sleeps, and pulls are blocked | Never | Within 1.5 s |
| Declining | A copy of a known file of 2 MB, among five households | 6.0 MB | 0.2 MB |
| Aborting | A forwarder has pulled a stalled push | 10 s for its children | Within 2 s |
| A host as root | Ten households, all on 20 Mbit/s: p50; p99 | 79 ms; 633 ms | 44 ms; 144 ms |

## The shape of the tree

A model of the schedules of seeds 1 to 3 gave each hop its delay, 10 ms, and its share of the sender's rate. It has no queues, so it is a lower bound for each shape.

| Shape | p50, p90 and p99 in ms |
| --- | --- |
| Level by level, 16 children for each hub | 111, 194, 262 |
| 8 children; 32 children | 117, 205, 279; 111, 203, 294 |
| Households of 100 Mbit/s as nearby parents | 112, 196, 267 |
| A fast host as the root of each crew without a hub | 112, 195, 267 |
| Shortcuts between the first 4, 8 or 12 hubs | 106, 185, 253; **100, 177, 246**; 98, 173, 242 |

At full size, on the same VMs, the shortcuts took the p50 from 181 to 161 ms, and the median path of the project of all members from four hops outside a LAN to three. That is one run each.
So the shape is worth about 10%, and no tree reaches twice the limit's p50 of 40 ms. A full mesh of hubs without a tree was rejected unbuilt: one missing link would lose a subtree.
The shortcuts only replace edges of the tree, and each block lists which. A host is the root only of over six slow households, because a chain of six already sends one copy each, and the host may be far away.

## Wrong guesses and failures

- A restarted device took the offer of a 2 MiB body that it had stored before. It now looks the tree up first.
- The check for a silent parent ended once the parent was heard after the edit, although the edit was still in transit. The loss of a hub's household was then noticed after 1.8 s, and its children tried that household's next device for 0.7 s more.
- A device with a full downlink left a hub for a parent on 20 Mbit/s, and stayed there for a minute. It now returns if that one is late too.
- At first a device could not see that its own downlink was full. At full size, one such household changed parents and pulled about 800 edits in 100 s, of which 460 were canceled when their push began. Each pull added a sender to a link that already dropped packets.
- With documents, 60 peers left a parent 45 times in 30 s, often for a slow one. Such a move, and a return, now needs complaints for 3 s.
- Warming TCP on new edges was not built. Only the first large edit on a link pays for slow start, 100 ms at a round trip of 70 ms and 230 ms at 150 ms, and those were under 2% of the hops.
- Pushing before the author's fsync was not built either. From the scheduled save to the push took a median of 5 to 10 ms at full size, hashing included, which bounds the gain at 4%. A disk with a slow fsync would gain more.
