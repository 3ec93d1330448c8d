# Locks: arbiters, and lock levels in place of timestamps

## Problem

Two editors of one binary project need to know who may save, and a save that ignores the lock must neither win nor be lost. The fold may read no clock, and must not depend
on the order of arrival, so it cannot ask who holds the lock now.

## Ordering the saves

| Option | Result |
| --- | --- |
| Raise the timestamp of a holder's claim by a century | Rejected on paper. It needs no change of the fold, but a timestamp belongs to a claim. Each later batch that touches the file would raise its other files too, for good. |
| A class in the value: holder, ordinary, against | Rejected on paper. After the lock ends, an ordinary edit of the primary would fall below an old conflict copy of the class "holder". |
| A level that edits inherit and holders raise, sorted only when versions are listed | Rejected on paper: two orders of heads, and every caller must pick the right one. |
| The same level in the one order of heads | Chosen. The overflow keys gain 8 bytes, and the fold's tables are rebuilt once. |

An unconfirmed holder stays on one odd level. Otherwise five offline saves would outrank the one save of the device that wins the lock.

Every content operation passes one function, `applyLockRules`, so a new command cannot skip the lock. Commands also check early, so that a batch refuses one item and not all.

A property test of random commands (1,500 seeds of 90 steps) found five faults in the first version:

- A fixed level of -1 for saves against a lock did not rank below a listed version that had that level itself, as a renamed conflict copy does. The level is now one below the listed one.
- The rename of a file with a conflict copy makes a new permanode, and left the lock with the copy. The holder's rename now carries it, and another device's is refused.
- A concurrent add can make the locked permanode a conflict copy. Deleting that copy ended the lock.
- The same, where the remaining permanode had the deleter's own losing claim, made the deleter the holder.
- A file that only a move lists has no content head, so any save replaced it. A save against its lock now gets a permanode of its own.

## Agreeing on the holder

| Option | Result |
| --- | --- |
| Store the claim, then ask every subscriber | Exact, but one lock of a project with 300 subscribers dials all of them, and half sleep. |
| Arbiters store the signed claim before its author does | Rejected on paper: a second path for claims into the store, and a device that receives its own unknown claim looks restored. |
| Reservations in memory alone | A restart or a pause of an arbiter gives two holders. |
| Reservations to break ties, then a wait until three arbiters have stored the claim | Chosen. Exclusion needs only the second step, and claims travel as always. |

The later of two confirmed claims wins. If a device is killed after its own fsync and before any push, another is told that it holds the lock, and must still hold it when the first returns.

## Measurements

All runs used real processes on one machine, with a load average of 100 to 225.

`TestAtMostOneDeviceWinsEachRace`: all devices request one lock at once, and in every fifth race one is killed within 10 ms. An earlier build gave 0 and 14 in 1,000 races too.

| Devices | Races | Two were told | Nobody was told |
| --- | --- | --- | --- |
| 3 | 350 | 0 | 5 |
| 8 | 350 | 0 | 1 |
| 30 | 300 | 0 | 0 |

A repeat on later code, with the same sizes, had 0 races with two winners and 8 without one. In each of those 8, the killed device held the confirmed lock, so it had died before its answer.

`TestHealedPartitionLeavesOneHolderAndEverySave`: a packet filter splits the devices, and all race for ten files at once. In all 120 races, each side had at most one
confirmed holder. After the heal, all named one holder, `status` warned each loser, and every save was listed.

| Devices | Partitions | Time until the last answer |
| --- | --- | --- |
| 3 | 5 | 11 to 13 s |
| 8 | 5 | 36 to 40 s |
| 30 | 2 | 49 to 50 s |

The links across a new partition still look open, so a request waits 8 s for each such arbiter in turn.

Two running Blender 3.4 processes saved one project in synced folders. Online and with one peer paused, both objects were listed, as a file and its conflict copy, and after a reload in one file.
With a lock, the holder's earlier save stayed the file. With two unconfirmed locks, the later one won, and `status` named the loser.

## The cluster checker

The workload `locks` checks exclusion, the final holders and losers, and that every edit of an editor which never reloads ends in some file. In 2 of its first 39 seeds an edit was gone:

- A save in place, a kill before its publication, and then a reload of that save. The reload set the access time, which then passed for a read of the replaced version, and nobody got a notice. An access time after the save now proves nothing.
- Probably a save by rename between a restart and the folder's first scan, which is the documented case with a notice. The first checker excused such cases by their timing alone. It now also requires the notice.

After the fix, seeds 25 to 60 passed with 12 peers and 20 s, among them the two. A build that ignores stale saves, and one that asks no arbiter, each fail on seed 1.

## Not done

No race ran with delays on the links. A device whose lock was forced sees that only in `log`. A request could probe its arbiters in parallel, to shorten the wait after a partition.

## A holder that saves over a rival

Seed 210 reported a lost save under a lock. Two devices took unconfirmed locks across a partition. One saved after the heal, and the other's request returned 1.7 s later, as the winner.
Its `put` then replaced the version that it listed, as any `put` does. That is what a holder who opens the file after `lock` would do, so the check was wrong.
The workload now records the version that each holder lists and saves over, and only that one may be gone.

Seeds 200 to 224, 300 to 324, 400 to 424 and 500 to 524 ran at a load average of 200 to 600, with the first of the two [fixes of stale saves](stale-saves.md#a-load-during-the-install), and about half with both.
Only that seed failed. Before those fixes, 2 of 40 seeds had lost an edit. Which gap the second of them, 125, hit is not known.
