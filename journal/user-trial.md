# What a trial from the manual found

A model that had read only the user documentation worked on three and four real peers, with tmpfs and loop disks of 200 and
300 MB, and combined commands with faults. Kills during `put`, `evict`, `drop` and `fetch`, restores with `cp -a`, clones,
truncated packs, read-only disks and the upgrade from format 1 showed no defect. The defects were where the random workloads
do not go: disks smaller than the data, and packs that are removed under a running peer.

| Defect | Test, which failed before the fix |
| --- | --- |
| Writes to a deleted or replaced pack were acknowledged and lost at the next start. A keeper repaired into it forever. | `TestAcknowledgedWritesSurviveTheRemovalOfAnOpenPack` |
| `get` of 300 MB on a follower with 200 MB had written nothing after 40 s. It now takes 4.2 s. | `TestTreeLargerThanTheDiskIsReadThroughTheCache` |
| The cache freed a bundle while a member was being read. | `TestCacheKeepsABundleWhileAMemberIsRead` |
| `fetch` of more than fits never returned. | `TestFetchOfMoreThanFitsFails` |
| A full disk that blocked claims was reported as "reconciling claims". `project drop` failed on it, which was seen only by hand. | `TestFullDiskIsNamedAsPendingReasonAndAllowsADrop` |
| The remains of a lost version refused every eviction above it. | `TestLostEarlierVersionDoesNotRefuseAnEviction` |
| Evicting one side of a conflict evicted both. | `TestEvictionCoversOneSideOfAConflict` |
| Evicting a deleted directory succeeded and freed nothing. | `TestEvictionOfADeletedDirectoryFreesItsFiles` |
| One refused entry ended a `put` of a tree. | `TestPutContinuesPastEntriesThatThePeerRefuses` |
| `put --copies 5` of an empty directory confirmed five copies on three devices. | `TestPutOfNoFileConfirmsNoCopies` |

The tests were run against the commit before each fix, not against the released version.

## An unlinked pack

The check is one `stat` after each group's fsync, compared with the pack's identity at its opening. A check before the write
would let that write succeed in a new pack, but a removal between the check and the fsync would still lose it. So the first
write fails, with its cause, and the next starts a new pack. A local write that deduplicates against a deleted pack had the
same flaw, because a cached handle still reads it.

## A tree that does not fit

The export fetched every file before its first byte, and the cache freed the first files to make room for the last. It now
fetches in advance only what fits, and each further large file when the stream reaches it.

The first test checked only the bytes, and passed on the old code, which got through by fetching 98 to 116 MB for 31 MB. The
first fix still received 40 to 44 MB, apparently in chunks that a full disk then refused, so it now makes room before each file.
It also lost a bundle in a run with real processes: the read-ahead fetched later bundles while the first was being sent.
Bundles now wait until the stream has drained.

## A lost version

Nothing is freed without a confirmation, and a partial download of a version whose only copy is lost can never get one.
Freeing it anyway would break that rule, since the author may only be offline. `evict` therefore keeps it and frees the rest.
A drop removes the claims, after which `reclaim` would free it, so a drop still refuses.
