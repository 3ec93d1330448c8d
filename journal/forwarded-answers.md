# Answers for a new subscription

## Problem

A new follower of a million files waited 23 to 37 s for its first listing, because a project answers only once it has all claims. No promise may weaken:
a value that the device has shown must not move back when the subscriber that supplied it vanishes and a lagging one ends the catch-up.

## Options

| Option | Why not |
| --- | --- |
| Fetch the claims that a directory rests on, and answer from the local fold | A head without the claims before it shows a false conflict, and a deleted directory stays listed until every descendant's delete has arrived. |
| Serve the remote's answer, after storing all claims that it rests on | The subdirectories of one listing were each created by another claim of the import, so its support is the whole catch-up. |
| Require the subscriber's whole claim set before becoming ready | A fingerprint cannot show a superset, and the list has 40 bytes for each claim. One unsent claim of a lost subscriber, about any file, would block the project. |
| Record the support as missing claims | After a minute the device would answer with a gap, so a value would move back without any fault of its own disk. |
| Serve rows of the remote's fold to the local namespace | It would forward every query for free, but takes a round trip for each row, and puts the index format on the wire. |
| **Serve the remote's answer, store its small or needed claims, and record the rest** | Chosen. |

Absence had looked like the hard part, since a move does not name the directory that it leaves. But the fold already indexes former children for the log. A head needs no history, because it outranks what it has superseded.
A removal outranks nothing: with the first version and the delete but not the edit between them, the file is listed. So removed values bring their whole history.

The price is one case. If a listing rested on a large claim that has not arrived, and no subscriber in reach has it, the project keeps refusing until one returns or the user accepts. It never answers wrongly.

A put takes its base from a table in memory of the files that were read. Asking a subscriber for it was rejected, because a save must not wait for the network.

## Results

`pmesh-cluster bench T41`: two peers on five otherwise idle cores and tmpfs, one run each.

| Seconds, unless stated | Before | Forwarding | Also edits and reads pass their project's catch-up in the store |
| --- | --- | --- | --- |
| The first listing, of 700 directories | 23 to 25 | 0.17 | 0.25 |
| That and the first file | | 1.37 | 0.62 |
| Another file, 5 s later | | 1.43 | 0.11 |
| The project is ready | 23 to 25 | 16 | 21 |
| Edits in another project meanwhile, p99 in ms | 113 to 118 | 61 | 81 |

The first column is from a busier machine, so only its first row compares. A file's claim and then its content had each queued behind 5 MiB of requested claims, and so had the live edits of a project that was catching up.

The workload `new-subscribers` had no violation with 13 peers and seeds 1 to 7, in 1,700 forwarded answers. Its first form let one follower drop and follow again, and gave two forwarded answers in a run: under partitions most drops are refused after 5 s.

## What the first form broke

Programs had used a listing as a barrier, so one with the option `wait` still waits for the project. The mount reads by the claim of a listed entry, and got `not_found` where that was a large one which had not arrived. Such a read now fetches the claim.
Both were found by reading the callers, not by a test.

## Beside other features

A filter on the links of a real peer holds a subscription in `catching_up`, so the commands and the read-only mount are tested against bundles, purges and private projects.
That found one wrong answer. `GET /v1/content` names a version by its claim, which the device fetched on demand, but not the lists of the purges. So a program that still knew a purged version could read it from a keeper until the catch-up had brought the list.
The request now stores and applies the lists first. A put into a bundle is refused while the project catches up, since a version with one member would replace the whole.

## Not built

`get` of a directory, `find` and histories still wait. Each needs the claims of all its files, which is the catch-up itself.
