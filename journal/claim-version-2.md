# Claim format version 2

## Problem

Reading and running the released version showed four things that its claim format could not express or bound.

- One field was both the rank and the time of writing. To outrank a version from a clock that was ahead, a later edit took that
  version's time, so `history` misdated it and `restore --at` and `device revert --since` selected the wrong edits (M8).
- A `content` value with one more field was ignored, and the previous bytes stayed current. No later release could have added a field.
- A ref costs one byte once it is in the claim's table, so 0.94 MB named 882,000 superseded refs, each of which became an index row (M11).
- A resolution could say which rank it repeated, but not which versions, unless it also took their rank.

## Choices

**Write time.** The timestamp stays the rank and the key of the claim set, and a varint offset gives the author's clock. The offset is
nearly always one zero byte. Making the write time the key and adding a rank was the alternative. It would have changed the envelope that
reconciliation and the check for later versions read, for no gain.

**Later fields.** Protobuf fields follow the fixed ones, and odd numbers must be understood. A flag on the decoded value was the first idea,
but every consumer of `Content.Root` (folders, the mount, eviction) would have had to test it, and one that forgot would serve or count
wrong bytes. An unsupported value instead decodes to a root that no peer can have. It is then incomplete everywhere by the existing rules.

**Work limit.** Version 2 allows 65,536 permanodes, operations and named claims. The planner's size estimate keeps every command below that.
The limit alone fixes nothing, because a faulty device can still write version 1, which must stay valid. For a claim above the limit the fold
writes one ancestry row for each operation instead of one record for each ref, and later operations on those registers search the rows.

Allocation for each receiving peer, garbage included, and time until two peers have the claim and a concurrent edit
(`costly_claims_test.go`, 32 cores at a load of about 60):

| Input | Released | Now |
| --- | --- | --- |
| 7,000 operations with 126 refs each | 889 MiB, 2.8 s | 136 MiB, 0.3 s |
| 2,500 such operations with 256-byte keys | 794 MiB, 1.4 s | 69 MiB, 0.3 s |
| 100,000 operations with one ref each | not recorded | 210 MiB, 0.6 and 1.7 s in two runs; 316 MiB before the row buffer was sized by operations |
| 7,680 nested directories, then `find` | no result in 40 s | 97 MiB, 0.13 s |
| 5,000 versions with one ref prefix, then `find` | no result in 40 s | 31 MiB, 0.05 s |

**Depth.** Re-rooting a too deep directory, as for a cycle, would need exact depths, and a move would then cost the size of its subtree.
Removing the limit on paths leaves output that is quadratic in the depth. Each node instead keeps an upper bound of its height, which only
prunes an exact walk. A move is refused if it would pass the limit, and concurrent moves that do are reported.

## Cost

The fold now also stores each operation's ancestry and one row for each claim by author. `BenchmarkApply` with batches of 1,000, in µs for
each claim, three alternating runs on the same loaded machine:

| Workload | Released | Now |
| --- | --- | --- |
| `hot-50k` | 7.8, 7.4, 7.7 | 8.5, 8.4, 8.6 |
| `mixed-50k` | 9.6, 8.7, 9.8 | 12.8, 12.2, 12.2 |
| `one-file-50k` | 8.0, 7.8, 7.0 | 8.3, 9.4, 9.4 |

That is 1 to 3 µs for each claim, beside an fsync for each save. Without the author rows, every `conflicts` call after a revert would read
every claim since the revert's start.
