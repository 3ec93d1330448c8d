# Holding records, placement and repair in the pool

## Problem

A keeper held a whole project or nothing. Four 400 MiB servers that were given a 497 MiB project all filled up, with four copies of
some files and one of others. Nothing made new copies when a server died, and no command said what was at risk.

## The unit is a tree, not a version

Retention classifies versions, so that a decision about one file does not apply to another with equal bytes. The pool has the
opposite need: a move, an unchanged put and a copy of a file are new references with no new bytes, and placing each would
triple the records for nothing. So it places the distinct content of a project, and holds it for all versions that have it. That hold
is a separate table, not one more bit among the reasons of `classifyVersion`: several callers skip recording a reason when the
version is already required, and would have lost it when the pool released the copy. It is enforced in one place, `freeVersions`, through
which every free goes.

## How records spread

| Option | Why not |
| --- | --- |
| Holding records as claims | They are grow-only, and every subscriber would store three for each version. |
| Signed pages of a host's holdings, replaced as a whole | With 300,000 holdings in 256 pages, one new copy resends 19 kB. |
| A log for each host and project | 200 hosts and 300 projects give 60,000 positions to compare. |
| **A log for each host** | Chosen. An entry is 17 bytes, and 200 positions fit in 4 kB. A host also stores the entries of projects that it does not host, which the design did not intend. |

The first three were only calculated.

A host starts a new epoch, with a snapshot from its decision records, at every start. I first planned to continue the log after a clean
stop. But the index has no write-ahead log, and a disk image can be rolled back unnoticed, so two different records could get one
sequence number. One rule now covers a crash, a wipe, a restore, damage and compaction. It costs 17 bytes for each copy to every host at
each start. Old entries stay valid until the snapshot has ended, so that a restart makes nothing look short.

## Departures from the design

- **An unreachable host is passed over for new copies.** By the design, only an absent one is, so a quarter or more of all new files in a
  small pool would wait three days for a dead host, and `put --copies` with them. A host that is awaited for a few seconds is probed. Its old
  copies still count until `repair_after`.
- **A host that finds no source announces that it declines.** Without that, the others cannot tell an unavailable file from one that waits
  its turn, and `health` could not say `unavailable`. After twice the number of copies have declined, no further host is recruited.
- **Use is the lesser of the copies' sizes and the store's size.** Counting each version in full would fill a host with 200 versions of one
  file that share their chunks. Charging only new chunks undercounts once the first version is released. The bound is a
  ratchet that only a new copy raises, because the store also grows by cached files and partial downloads, which would otherwise displace copies.
- **Several full hosts may start a handoff.** To elect one in advance, each would have to know what the others can free. They reserve the
  stuck tree, wait half a second, and all but the best ranked withdraw before anything moves.
- **A host that must shrink leaves its own member out** of the members that the confirmers span. Otherwise the only host of a third member could
  never get within its capacity.

## Wrong guesses

- *A new host can take any record as news of its author.* On real processes, a host that joined after another had become absent reported
  the project healthy and repaired nothing: it had just "heard" from the lost host. Records now travel with the sender's silence.
- *Scanning all rows after each record is cheap enough.* It is 0.3 s for 200,000 trees, but a busy project causes records all the time. The
  planner now keeps up to 4,096 open trees, and scans only beyond that or when the hosts change.
- *Asking the author before each reservation is cheap.* In an import of 200,000 small files, 80% of the author's processor time went into decoding
  the same large claims for those queries. Small trees now skip the query while their author is delivering. A third of the planner's time went into
  looking for other versions of files that had none, which a flag in the row now spares. The import was not timed again.
- *The list of copies to hand over can be dropped once nothing is stuck.* A host's own reservation ends that state, so it withdrew again, and
  the next host did the same, forever. `TestFullHostFreesASurplusCopyForARepair` found it.
- *Taking first copies first is enough in a pool that is too small.* Three hosts that gained room at the same moment each saw only their own, took
  overlapping files, and left others with none. While space is scarce, a host now announces new room and waits a second before it uses it.

## Measurements

All on one machine with 32 cores at a load of 150 to 400, so the times are upper bounds.

| Measure | Result |
| --- | --- |
| Simulation, 40 hosts of 25 members and 200 of 125, 20 seeds each: fill at the first file without three members | At least 98.58% |
| Simulation: bytes moved by a join and by short outages | 0 |
| Simulation, ten years of outages and disk losses at 60% fill, 10 seeds | No file lost, and none with a reachable holder short at the end of a day |
| Four processes of 400 MiB and a 497 MiB project | Three copies of all 131 files; a wiped host refilled in 3 s, a removed member's replaced in 4 s; `pool leave` 5 s |
| Ten hosts and 200,000 files of 200 bytes, before the last two changes above | All copies after 332 s; a revoked host's 60,000 replaced in 13 s, with no surplus |
| The same, afterwards | `health` 0.33 s; an idle host 0.12 to 0.30% of a core; peak 446 MiB resident, of which 24 MB live heap |

The simulation's records arrive at once, and its largest file is at most as large as the smallest host. A million files, 200 hosts, home links and
Garage were not measured here.

## The models' counterexamples

| Rule | Test |
| --- | --- |
| A releasing or leaving copy does not count; only members with room count; a stalled reservation is passed over | `TestTakersFollowTheStatesOfTheHosts`, `TestLoweredCapacityMovesOnlyTheExcess` |
| Absence | `TestSilentHostIsReplacedAfterRepairAfterAndCountsAgainOnItsReturn` |
| A reservation needs a reachable holder | `TestFileOfASleepingAuthorBlocksNoSpaceAndIsCopiedOnItsReturn` |
| A surplus copy is freed for a repair | `TestFullHostFreesASurplusCopyForARepair` |
| Handoff of any version, by a host that lacks the short one | `TestFullHostHandsACopyOverToRepairAnother`, `TestOnlyAHostThatLacksAStuckTreeMakesRoomAndOnlyOneKeepsItsReservation` |
| The confirmation takes the project's number, `min_copies` and the members | `TestHostsThatLeaveTogetherKeepTheNumberOfCopies`, `TestKeeperStandsInForAMissingHostWhenOneLeaves`, `TestProjectOutsideThePoolIsFreedOnlyDownToMinCopies`, `TestConfirmersOfAReleaseSpanTheMembers` |
| Records after a wipe, of former hosts and of clones | `TestWipedOrRestoredHostRetractsItsRecords`, `TestOnlySignedRecordsOfCurrentHostsCount`, `TestClonedHostTakesNoCopies` |
