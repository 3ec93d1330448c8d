# A purge reported `deleted` while its chunks were stored

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** After an index rebuild, with another file unavailable, the chunks below an absent node of a purged version stayed, and the state was `deleted`.
- **Cause:** The sweep was blocked, and the purge finished without it. An earlier attempt kept every such purge `waiting`, which blocked unrelated ones for good.
- **Fix:** A purge waits only if one of its own nodes is absent, the sweep is blocked, and the store does have a blob that nothing references. The reason names the file to fetch, prune or purge. No device can tell whose chunks those are; see [the proof](bug-purge-keeps-chunks-below-damaged-node.md).
- **Limit:** A purge that the device has finished before lacks its nodes for that reason. Its repetition does not wait, and `reason` names the kept chunks.
- **Cost:** A blocked sweep reads all claims and the blob locations. Its retries take at most 1/21 of the time.
- **Tests:** `TestPurgeWaitsWhileItsOrphansMayBelongToADamagedFile`, `TestPurgeFinishesBesideAnUnavailableFileIfTheStoreHasNoOrphans`.

## The wait was undone, and the bug is open again

A restored peer also lacks nodes of purged versions, and often has other unreferenced blobs and a file whose content was lost. Its purges then waited for good: `features` failed in 2 of 13 seeds with 20 peers
(305011, 305013), and in 1 of 20 runs of seed 1 with 8 peers. The purge finishes again, and its `reason` names the file. A further attempt needs evidence that the store once had the absent node.
`TestPurgeErasesOrphansBesideADamagedFileAfterAnIndexRebuild` replaces the first test above, and is expected to fail.

## The purge waits only while the wait can end

The usual blocker is no lost file, but one whose author is offline. The wait is back for that case alone: the author of the blocking version is an unrevoked subscriber that does not answer.
Its return supplies the version or shows that it is lost, and its revocation ends the wait too. The sweep is repeated after an answer, because the author may just have returned.

- **Rejected:** Evidence that the store once had the absent node misses aborted uploads, which never had it. A record of an intact store that outlasts a rebuild would permit a sweep after a loss that the rebuild did not see.
- **No fix for the rest:** If the blocking version is lost, the store is the same whichever file the chunks belong to. Erasing can destroy the last copy, and waiting never ends. The purge reports `deleted` with a reason.
- **Cost:** After a rebuild or an upgrade, a device with any unreferenced blob can stay `waiting` until that author returns, although the blob may belong to no purged file.
- **Test:** `TestPurgeWaitsForItsSweepUntilTheAuthorOfAnUnavailableFileReturnsOrIsRevoked`.
- **Runs:** `features` with 20 peers reported nothing about purges on the seeds 305011, 305013 and 425101 to 425106. Seed 425104 failed for a file that returned to a folder.
- **On the way:** In seed 425211 of the retention load a purge still waited 68 s after its attempt. Timeouts count towards the duration of an attempt, and the next one follows after 20 times that. Each pass now asks the author, and an answer ends the postponement.
