# More edits than a link or a processor can carry

## The problem

At 200 edits a second, the busiest slow households need more than their 20 Mbit/s. [At full size](households.md#beyond-the-default-load) the mesh no longer collapsed as a whole, but those households did.
The debug logs of two of them show why. Each received from 35 to 54 devices in every 10 s, and canceled about as many requests as were answered. Its link delivered 20.5 Mbit/s, of which 7 to 10 were completed transfers of new content.
A household on 100 Mbit/s whose processors were full received up to half of its edits twice, because its devices gave up waiting for each other.
In all, 57,755 edits were pulled and 28,373 of such requests canceled. The default load with documents has 1,820 and 1,707.

Every repair assumed that one path had failed, and that another source would be faster. Under overload all paths share the bottleneck, so each repair adds a sender and discards a partial reply.

## Options

| Option | Result |
| --- | --- |
| Longer timeouts while the downlink is full ([built earlier](push-tree.md)) | The figures above include it. It covers neither a full processor nor a full uplink upstream, and a push that a full edge has skipped never arrives. |
| A fixed number of edits that may be pulled from anyone | Not built. Each device of a household would keep that many extra senders for the whole overload. |
| While three edits are over 1 s late, pull only from the parent and the LAN (chosen) | The late edits are the signal, whatever delays them. The parent's one queue orders pushes and replies, and only the root asks a slow author. |

An edit bypasses the parent for good after 4 s without content (15 s behind a full downlink), or after 2 minutes without an offer, and a read ignores the rule. So a parent with a full disk costs only time.

## Its gain by itself

| Case | Without it | With it |
| --- | --- | --- |
| Simulated, ideal links: twice the rate of a household's downlink or uplink, for 24 s. Bytes on that link for each saved one. | 1.21 to 1.28 | 1.01, and all keepers are complete after 1.02 times the link's time |
| The same at four times the rate, which leaves a backlog of a minute (`TestOverloadedLinkCarriesEachEditOnceAndRecovers`) | 1.13 to 1.21 | 1.01 to 1.02; 1.04 times the link's time |
| 30 real peers, 90 edits a second for 20 s, one run each: requests for edits between households, answered; canceled | 4,419; 3,077 | 1,709; 489 |
| The same: bytes on the links for each useful one; an edit's half and 90% | 1.68; 18 and 57 s | 1.31; 10 and 34 s |

The machine lost 34 to 40% of its CPU time to its host during the two local runs, and most emulated packets were late. So they show an overload of processors, and their times only a direction.

At full size, 200 edits a second ran for 50 s on two sets of VMs, once each. The second build had the first version of the rule, and a few other commits.

| | Without it | With it |
| --- | --- | --- |
| Requests for edits between households: answered; canceled | 33,392; 17,227, until 25 s after the last restart | 23,618; 6,734, until 50 s after it |
| The two worst households in the first 20 s: sources; Mbit/s of new content | 35 to 52; 6 to 9 | 18 to 24; 11 to 13 |
| Bytes on all links for each useful one | 1.59 | 1.34 |
| An edit: half; 90% | 0.66 s; 30 s | 0.51 s; 26 s |

Over 1% of the samples were unfinished at the end of both runs.

## A parent that is behind

At 80 edits a second, a hub woke at 65 s with the edits of 50 s to fetch, while its machine was saturated by copies for the pool. From 75 s on, 15 households of the largest project got each edit at the same time as one another, and just after that hub, although two other hubs had it after 0.4 s.
That run has no debug logs, so the cause is inferred: the hub had become their parent, it kept sending old edits, and so the rule held them to it until the load ended.

A second version also watches the usual fast keepers, and bypasses a parent that lacks an edit which one of them has offered for 300 ms and two round trips. A parent that has the edit is still the only source, so the simulated figures stay at 1.01 to 1.02.

| The same VMs and schedule, one run each | Half | 90% | 99% | Bytes for each useful one |
| --- | --- | --- | --- | --- |
| `4cc8d7cc` | 0.196 s | 0.81 s | 15 s | 1.41 |
| With that bypass, which landed as `958ad979` | 0.195 s | 0.63 s | 2.35 s | 1.32 |

The woken hub fetched far fewer copies in the second run, so part of the gain may be chance. Half of the remaining slowest 1% were in the household whose edits need 84% of its downlink. No simulated test has this case yet.

## Wrong guesses

- **The first version gave up on the parent after 30 s without an offer.** At full size the backlogs were longer. From 50 s on, those households had 32 to 56 sources again, and got a third of their edits twice. In simulation it carried 1.05 to 1.18 bytes for each saved one.
- **Counting the wait for the parent as a source** left few edits stalled, so those found their searches cheap: 120 further links in `TestLateEditsOpenFewLinks`, against a limit of 90. Such an edit now stalls as usual, and only skips its search: about 60 links.
- **Returning to a parent that sends again** made each level of the tree wait its 4 s in turn. That test's recovery took 4 to 22 s, against 5 to 8 without the rule. Repeating the watch on the parent every 2 s gave 5 to 15 s. Never returning gives 3 to 10 s (45 runs).
