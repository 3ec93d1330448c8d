# Purging without a wrong free

## Problem

Withdrawn footage and old autosaves could not leave the mesh: the last keepers refuse to evict, and every free needed another
device's confirmation. A purge is the first free without one, so every choice below errs toward keeping.

## Choices

**Where the claims go.** The order and its cancels are catalog claims, and the versions are in list claims of the project.
With everything in the project, a revocation could not list purges of projects that its author does not subscribe to, and a cancel would
not reach a holder through a non-subscriber. With everything in the catalog, every peer would hold 3.2 MB in memory for each 100,000 versions.
The order is written last, which makes the command atomic.

**How the fold hides a version.** The first plan was a filter where listed versions are derived. Deletes, the merger and resolutions read the raw heads,
so each would have needed the filter, and a delete would have superseded a version that its author never saw. A purged head is instead taken out of
its register, and the node remembers it until something supersedes it. A property test compares random purges and cancels in any order with the reference fold.
A move is covered if it has the rank of a named version. Following its ancestry would be exact, but needs rows that a transaction cannot read
back. The difference is that a move of a concurrent resolution no longer outlasts a concurrent delete; that version stays in the history.

**No record permits a free.** An "erased" mark in the packs was the obvious way to survive an index rebuild. A store restored without the cancel would then
delete at once. The erasure rows are therefore only in the index, and a rebuild repeats the exchange and the checks. Only the elapsed delay is durable.

**The delay starts when the lists are applied.** Counting from the catalog claim would let a thief publish a harmless-looking order, withhold its lists for
a week, and then have them take effect with no delay.

**Which purges survive a theft.** The existing `--since` rule trusts the claim's date, which a thief chooses. A recovery, a revert and a dated revocation
keep only the purges that reached this device before that time and at least one delay ago.

**Any member may cancel.** `device revert` is open to all members and must cancel, and a cancel can only keep data.

**Confirmers must have the cancels.** The query carries a digest of the project's canceled purges, and both sides must have the same one. That is stricter than
the model's rule for each version, and it fits in a field that the query already had.

**Crashes.** The collector removes parents first, so an interrupted run would lose the way to the chunks. The candidates are written to the index
before the first removal. A sweep for unclaimed blobs would find them too, but may free content whose claim is on a sleeping device.

**Compaction.** The ordinary rule leaves a pack with under 1/4,096 of garbage, which kept a small purged file for good. A purge rewrites every pack with any garbage.

## What was missed at first

- A keeper that subscribes after a prune would have searched for the versions during its whole delay. It now gives up the versions of which it has no byte once
  two other devices have stated their deletion. This departs from "repaired until the device's own delay ends", and frees nothing.
- A host fetched its erased copy again, because it saw a loss. That showed in 11 of 24 loaded runs of one test, and ended when the pool learned of erasures.
- A trial with only the docs found six faults: a revert replaced a readable file by a pruned version; a rename in a stopped folder published the file again; a folder
  stored the bytes of a copy while recognizing it; purging `.pmeshignore` published private files; the other side of a purged conflict copy was called a survivor;
  and a bundle with an ignored member stays on the disk. Such a bundle is now exchanged for one with only its ignored members.
  Removing the members one by one would leave half a bundle to be published after a crash.
- Undoing a directory's delete wrote versions without their bytes, even offline. Fetching them would rule the command out on a small follower, so it syncs with a
  holder before and after it writes.
- A prune spared a version that a concurrent move had listed, but a later purge hid that version, and a repeat of the prune then freed it within the purge's delay.
  A prune now skips what a cancel would list.
- A forged prune of current versions changed no listing during its delay, and a later delete then freed them at once. The delay's record now has a digest of the
  versions that the prune spares, and a change of it starts the delay again.

## Evidence

Ten mutants each fail at least one test of `internal/purge`: no exchange, the author counts as the other device, a gap does not block, no delay, a revoked
authority stays in force, ordinary compaction, no check of a later version, a confirmer without the cancel, late merges ignored, and a holder treated as empty.
The model's cases are tests in `cancel_test.go`, `purge_test.go`, `holders_test.go` and `prune_test.go`.

200 seeds of `command-faults` and `features` at 20 peers had no violation in a project with purges. Two seeds failed elsewhere. Seed 11864 was in a merged document.
In seed 11926 an evicted file came back after a drop and a new subscription. The inferred cause is that the record which ends a drop was written after the eviction and ended it;
`TestEvictionJustAfterANewSubscriptionOutlastsTheEndOfTheDrop` failed before that fix. The sweep preceded the fixes of the trial's faults; 10 more seeds
and 2 of `theft` passed after them.

The checker found a mutant that frees unnamed versions in 2 of 2 seeds. It missed one that skips the compaction, because the other features rewrite the same packs.
With `purges` as the only feature it found that one in 2 of 2 seeds, and the real code passed 12 of 12.

Pruning 100,000 versions left the p99 of edits at 29-59 ms, against 31-70 ms before it. Lists have 1,024 versions and erasure transactions 128, to bound
the time under the commit lock; no other sizes were tried.

## Bytes that stayed after `deleted`

The `mixed` workload found purged bytes in the packs of two kinds of device. `leftover_test.go` has a test for each of the three causes below, and each failed before its fix.

**Peers with a folder** (seeds 1043, 1160 and 1164). The small files of one round shared a writer, so one file that waited pinned all others. Each now has its own pin.
The folder also repeated the erasure only for a copy that it had identified. Now the close of any writer does so if it has an erased tree.

**Hosts that had left the pool** (seeds 1130, 1132 and 2089). The collector removes parents first, so an interruption left chunks that no node led to.
Removing children first would need a node without referrer rows to stay stored, which changes the invariants that prevent a wrong free. Fetching the nodes again fails once the other devices have
erased them, and sweeping unreferenced blobs would free more than the purge names. So the batch that removes a node writes its children to the index until they are examined.

The first guess for the interruption was a kill, but the host of seed 2089 was never killed. Each host kept the bytes of 11 to 25 versions, purged or not, which fits one release batch.
A hold ends before its tree is freed, and a leaving host stopped as soon as it had no hold, which canceled the last batch. It now waits for that batch;
`TestHostLeavesThePoolOnlyAfterItsLastCopyIsFreed` failed before. That this happened in the three seeds is inferred. None of 24 runs of the three seeds left purged bytes with the fix; how often they fail without it was not measured.
