# Testing the features together

**Problem.** Folders, merges, the pool and purges each had a workload in projects of their own, and bundles had none. Nothing tested
a file that is in a folder, pooled, evicted and purged at once.

**Choice.** `mixed` gives nine peers one project and reuses the actors and rules of the other features. A bundle is a document that is split
into four members and must never be merged, so the rules of documents apply to it. A folder's editor keeps the file open from before its
read until its single write. No incoming version may replace it meanwhile, so a lost row is always a violation.

**Results.** The first 164 seeds at 20 peers had 42 failures, some of them caused by the new rules. Each test below failed without its fix.

| Fault | Test |
| --- | --- |
| A peer that restarted behind a partition was reported as a clone, and as a host took no copies. | `TestRestartedPeerThatAnswersAPingIsNotAClone` |
| A folder waited indefinitely for a version that was evicted before it was written. | `TestVersionThatIsEvictedBeforeItIsWrittenReachesTheFolder` |
| It also did so after the cancel of a purge that its device had carried out. | `TestFolderOfAFollowerRegainsAFileThatItsDeviceHadErased` |
| A bundle was exchanged although a program had opened a hard-linked member. | `TestUnchangedMemberThatIsOpenedWhileItIsLinkedPreventsTheSwap` |

Purges also left the chunks of an interrupted removal (`TestChunksOfAnInterruptedRemovalAreFreedAsOrphans`). The first guess was that this
needs a kill, but `pool leave` interrupted its own last removal.

**Not fixed.** The checker still reports these:

- After a kill during an install, an edit of that file becomes a new file and does not merge (12 of the last 200 seeds). Giving it the recorded version
  as its base was tried and reverted: it supersedes a version that the user may not have changed, which the folder simulation forbids.
- A file that is moved to the path of a blocked copy of a purged version stays at its old path, for which the folder reports nothing (4 of them).
- A program can open an unchanged member between a bundle's last check and its exchange, which gives a state that nobody saved (3 of them).
  Checking again afterwards cannot tell which version the program has read. Removing the name for a moment would end the race.
- A wiped or restored folder can publish a merge again without its label (2 in about 500).
- After a restore and a wipe of one peer, its edits remained only in a merge in the history, beside a listed version without content (1 in about 500).
- A `recovered-*` bundle shares hard-linked members with the bundle that replaced it, so later writes in place change both (seen once).
- A host kept chunks of a version that was saved while its purge was running (seen once; the cause is unknown).
- After a plain kill, a folder held its changes as if a backup had been restored (`features` seed 8008; the trigger is unknown).

**The last sweep.** A download that began just after an erasure left its bytes in the store, and now repeats the erasure
(`TestPurgedContentOfALateDownloadIsErasedAgain`). Whether that was the host's case above is not known. With that fix, on `2bf4f98`, seeds 21001 to 21200 gave:

| Workload | Passed | Failures |
| --- | --- | --- |
| `mixed` | 184 | In 13, an edit became a new file; one of them, 21115, also left purged bytes in a pack. In 21079 and 21133 a folder differed from its project. |
| | | 21179 had 11 violations. The two that were read say that edits by peer 17, to a document and to a bundle, are in no final version. |
| `folder-faults` | 199 | In 21152, two folders lacked a file that another had. |

None was diagnosed, and the histories of `mixed` were not kept. Twenty repeats of 21179 and two of 21115 did not show those two faults again, so it is not known
whether the edits of 21179 were lost or only never published.
