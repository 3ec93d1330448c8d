# Catching up by store incarnation

## Problem

Whether a project might lack claims was decided in `replication`, `namespace`, `peer` and `store`, with three files
(`caught-up`, `early-write-token`, `subscriptions.json`), an in-memory flag and a 100 ms timer that was meant to let the store
drop a damaged claim before the next exchange. The state could only say "empty or damaged", and one ready neighbor ended it.
So a device that dropped and kept a project, or was wiped or restored, read its own old version as `synced` (K16, K17).

Before any change, `replication` and `fetch` got interfaces for their links and a simulated mesh (`replication/simtest`). Pebble
and the store ran in a `synctest` bubble unchanged, and twelve tests of the old timeouts took under 2 s. Each fault below was then
written as a test and seen to fail. One surprise: the race detector of Go 1.26 crashes if two threads fire timers of one bubble,
so the harness runs on one thread.

## Decisions

**Detecting a restore.** The state file names an empty witness file and its ctime.

- Comparing inode numbers too adds nothing, since every copy gets a new ctime. It would make a FAT drive look restored at each mount.
- A witness that is written once misses an in-place `rsync -a`, which skips the unchanged file. So each start and stop replaces it.
  A backup that is taken and restored by `rsync` within one run that ends in a crash is still missed.
- My first version created the witness by rename. FAT stores no ctime and reports the mtime after the next mount, so the rename's
  ctime would not have survived. This is from reasoning: the test machine's kernel has no FAT driver.
- Removing the witness is also how a loss is recorded, because that needs no free space.
- `chown -R` is a false positive. It errs on the safe side, and cannot be told from an in-place `cp -a`.

**The record of last claims.** The model has one claim. With "the last N received", one busy author would displace all the others, so
the record keeps the last claim of each of six authors, and two local ones. Updating it costs 0.13 µs a claim
(`BenchmarkRecordClaims`). It is its own file, replaced without fsync: at 1,000 peers on one disk, durable saves each second would
be 2,000 more fsyncs a second. The missing claims, which must last, are in the durable state file.

**Two departures from the model.** After an exchange with *every* other subscriber, a device reports its gap at once instead of a
minute later, since nobody is left to supply the claim; the model has no time and allows both. And a device with a gap keeps
answering after a restart, where the model catches up again. Otherwise a laptop with a gap would be unusable offline. The invariant
(no answer without the claim or a reported gap) holds either way.

**Every neighbor in reach.** Waiting for all dials to end would add up to 20 s to each start, because most laptops are asleep. Dials
get 1.5 s, and an exchange that has begun gets as long as it makes progress. Three rings do not cover even a mesh of three devices
(all can select the same successor), so after a loss the device also links to eight random subscribers.

**Suspension** is detected as a check that runs more than 0.5 s late. Subtracting the lost time is not enough, because the
exchanges then look silent and the dials have timed out. The short delays start again instead.

**Accepting.** "Not ready for others if it is empty" would be defeated by one `put` before the `accept`. A project counts as ready
for others only if it has claims and the device was once caught up with it.

**The timer** became a second callback of the store, after the drop. That the claim set was pruned is now a row in the index, in
commit order with the loss itself, instead of a flag in memory (K19).

## Faults

| Fault | Test | Fails on the old code |
| --- | --- | --- |
| K16, old version after drop and keep | `TestKeepingAgainAfterADropAwaitsTheOwnWrite` | Yes, on 60c0230 |
| K17, wipe or restore beside a lagging peer | `TestLostWriteIsAwaitedAlthoughALaggingKeeperIsReady`, `TestRestoreByCopyCatchesUpBeforeItAnswers`, `TestCatchingUpTakesTheSlowNeighborToo` | Yes, on the old engine in the harness |
| K17, suspension | `TestSuspensionAfterAStartDoesNotCountAsWaiting` | Yes, on 60c0230 |
| K18, creator stays catching up | `TestCreatorOfAProjectIsCaughtUpWhileAKeeperOfAllIsOffline` | Yes, on 60c0230 |
| K19, damaged claim on a sole keeper | `TestNewKeeperCatchesUpWithASoleKeeperThatLostAClaim` | Yes, in the harness |
| K21, content on idle followers | `TestContentOnIdleFollowersIsFound` | Yes, in the harness |
| K23, full peer downloads claims again | `TestFullDiskDoesNotDownloadClaimsAgain` | Yes, in the harness: 20.7 MB in 30 s for 2,000 claims |
| M9, shelved keepers | `TestProjectOfShelvedKeepersBlocksOnlyItself`, `TestAcceptedEmptyProjectDoesNotLookCompleteToOthers` | Yes, on 60c0230 and in the harness |
| W4, revoked device told to wait | `TestRevokedDeviceIsNotToldToWaitForAConnection` | Yes, on 60c0230 |

The model's counterexamples are `TestLostWriteIsAwaitedAlthoughALaggingKeeperIsReady` (no record),
`TestGapIsReportedUntilTheClaimReturnsOrIsAccepted` (a later claim displaces the missing one; no collection during a gap) and
`TestSubscribersThatAllLostAClaimAnswerWithAGap` (nobody is ready). Two remain by design, and the promises state them: a record that
is restored with the store, and a lost claim that the record does not name.

With K17's "restored with `cp -a` and meets only a lagging peer", the first of these applies: the device catches up with all in
reach and then answers with the old version and no gap. It no longer answers alone, or before a slower neighbor.
