# Merge records, and who writes them

## Problem

Edits of scenes 2 and 38 gave two files. The fold must stay independent of content (P3), so a merge has to be a claim. An exhaustive
model had shown that a merge which is an ordinary version undoes deletes and triggers further merges.

## Representation

| Option | Outcome |
| --- | --- |
| A `content` head with a flag | The model's rejected alternative. |
| A `content` field that marks merged bytes | The label would follow every repeat for free, but folders and `put` compare whole values, so an unchanged file would get a new version. It was added later for the label alone, outside the compared value. |
| A register `merge` whose operations have the inputs as repeated claims | Chosen. The encoding needed no change, a tombstone voids a record, and completeness, retention and the pool see an ordinary reference. |

The node stores the derived primary and the number of versions, so listings cost what they did. A record has the rank of its greatest input, which
lets the fold stop reading records below the second-least head. The namespace needed one rule: naming a record means naming its inputs.

The model's counterexamples are `TestMergesFollowTrueAncestry`, run through the real commands. Three things were not in the model:

- **History order.** By its own timestamp, a late record would be "the previous version" of a later edit. A record is ordered after its newest input.
- **The label of a repeat.** The new `documents` feature of the fault workloads failed in 7 of its first 15 runs: discarding a conflict copy
  repeats the kept merge, and the repeat had no label, which breaks P8. A repeat with a record's value is now labelled. 56 of 56 runs passed afterwards, but 1 of 200 more
  failed, apparently because the repeat arrived before the record. So the label is now a field of the value itself.
- **Reverts.** Reverting an edit of a merge repeated both inputs, and the repeat that superseded the edit thereby discarded the other input, so they
  stayed a conflict. One command's repeats no longer discard each other. A repeat of a merge counts as reverted if one input is, or the result depends on
  the order of reverts. My first version of that rule also brought back what the resolution had discarded; a trial from the docs alone found it.

That trial also found a lost executable bit, and that rows appended in rank order get different orders in different partial merges (see text-merge.md).

## Stepping in

The design says that *online* subscribers step in 3 s apart, but no device knows who is online. Counting all 600 would take up to 30 minutes.
Counting only linked devices makes every local minimum of the hash go first. I chose a delay that is logarithmic in the position among all subscribers.

| T29, CSV of 5,000 rows (300 kB) | Time | Records |
| --- | --- | --- |
| Fixed turns; 300 peers on 8 cores | Not finished after about 5 minutes | |
| Turns that restart at each arrival and grow with the bytes; 102 peers on 8 cores | 27 s | 1 |
| The same; 300 peers on 15 machines with 8 cores | 30, 40 and 44 s | 1, 2, 1 |
| The same; 300 peers on 30 machines with 8 cores | 34, 20.3 and 19.7 s | 2, 1, 1 |
| The same with 600 rows; 300 peers on a busy machine with 32 cores | 5.6 s | 3 |

I had assumed that the merge dominates. It takes 6 ms a pair, 1.8 s in all. Replication dominates: every keeper stores all 300 versions, at 14 ms each,
of which 43% is compression at rest and 10% is reading for deltas. That is 4.3 CPU seconds for each peer, so peers that share cores measure their number.

I blamed the first row on every peer stepping in at once, which was wrong or only part of it: with the longer turns, 300 peers on 8 cores still did not finish. A profile showed 53% of the CPU time in dials.
Each retry round of a stalled download links to eight authors and three other subscribers, and 300 staggered downloads make a round every 250 ms. Such searches are now 8 s apart
while more than eight authors are awaited. After 170 s a peer then lacked 214 of the 300 versions on average, against 285 (one run each), so this helps but does not end the collapse.
With 100 peers on 8 cores, three runs took 23-37 s before it, 25-29 s with it, and 17-29 s once a merge also stopped fetching many versions as reads.
Devices that stepped in also recorded merges of the two or three versions that they had, which all others tried to recompute; a merge now waits until at least half have arrived.

Not tried: letting only the author fetch the heads, over direct links. It would shorten the benchmark on few cores, but delays the copies of
300 edits and gains little where each member has a machine.

## Lost removals (P8)

A tombstone lost if a listed value descends from an edit that the tombstone's author had not seen, and that replaced a value which the author had seen. That needs no
new claim field, and a restore, which names nothing, is not mistaken for one. My first rule looked only at what the tombstone names, and missed a delete after the deleter's own edit.
A tag on a deleted file does need a record of what the delete saw (`deleted_with`); timestamps cannot tell an offline tag from a seen one.
