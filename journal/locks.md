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

`TestAtMostOneDeviceWinsEachRace` on real processes on loopback, on a machine with a load average over 100. All devices request one lock at once, and in every fifth race one is killed within 10 ms.

| Devices | Races | Two were told | Nobody was told |
| --- | --- | --- | --- |
| 3 | 400 | 0 | 10 |
| 8 | 400 | 0 | 4 |
| 30 | 200 | 0 | 0 |

The races without a winner were not examined. A winner that is killed before it answers gives one.

## Not done

The history checker has no locks. No race ran across a partition on real processes, or with delays on the links. A device whose lock was forced sees that only in `log`.
