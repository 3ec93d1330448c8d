# Narrowing the exemptions of the checker and the simulation

**Problem.** A model's review found 23 exemptions too wide, or hiding a bug. Most ignored the time, the peer or the version concerned.

**Changes.** The new cases of `TestFolders`, `TestMixed`, `TestPurges` and `TestWipeExcusesOnlyEditsThatNoOtherPeerHad` that expect a violation passed the former checker.
The simulation lost its exemptions for copies in moved directories, for files written to a moved directory on FAT, and for unresolved intents. A crash now excuses a returned
file only on FAT or with a power cut. It ran seeds 1 to 16,000; the removed exemptions came from sweeps of 100,000, so their cases may still occur.

**Results.** On a machine with a load average of about 200, while the rules were being narrowed:

| Workload | Passed | Failures |
| --- | --- | --- |
| `mixed`, 20 peers, 15 s, seeds from 340001 and 341001 | 118 of 122 | 340008, 341011 and 341039 came from the wrong rules below. In 341044, a file also had a reported substitute name beside a blocked copy of a purged version, which the checker rejects. |
| `folder-faults`, 9 peers, 15 s, seeds from 342001 | 45 of 46 | [Undone deletes](bugs/bug-checker-wiped-deletes-undone-without-neighbor.md), now fixed |
| `features` seed 1, 8 peers, 10 s | 46 of 46 | |
| Simulation | All but 2 | [2937](bugs/bug-checker-file-behind-directory-returns.md) and [8251](bugs/bug-checker-crash-between-conflict-deletes.md), both open |

Simulation seed 31855 also fails, and passes on 2ad0fa0. On a disk that ignores case, a directory with a substitute name loses its permanode to one that was
moved to its real name and concurrently elsewhere. No file is lost. A shorter script did not reproduce it, and it is not diagnosed.

**Wrong rules.** A purge may wait for a gap in *any* project of the device, and not only in its own. Two of three versions with a readable base
need not merge, because only the newest is merged with the others. The manual states both.

**What stays.**

- Without the exemption for a restored folder's edit, 4 of 6 runs failed. The edit's base is lost with the folder's state, and a guessed one could
  drop a change silently, so the folder keeps both versions. The exemption now needs an edit that may have been unsent.
- `mayBeAddedAgain` covers a [restore that meets only lagging peers](bugs/bug-known-restore-meets-only-lagging-peers.md).
- There was no time for the path of an unanswered purge, evidence for a `conflict`, and the simulation's `mayBeInHistoryOnly`.

## The second pass

| Exemption | It now needs |
| --- | --- |
| `mayBeAddedAgain` | That the wiped or restored peer's folder had not synced the removal before |
| `listLostContents` | That no store has the awaited tree. The audit reads its blobs from each peer. |
| `hasDerivedTarget` | A write to a derived name below the same top-level name as an alias. No generated workload has one. |
| `checkErased` | That an unfinished purge can cover a version with the same bytes |
| `checkFreedCopies` | Two holders, unless the peer is a follower or can have evicted that version before |
| `isActionFailureExplained` | A code that a race can cause for that kind of action. In `eviction` and `pool`, `not_found` and `incomplete` also need that the peer had not saved or listed the file. |

Each has a case in the tests of `check` that the former checker accepted.

## The exemptions that remain

- The rules for a path's versions and tags skip derived names, the top-level directory of a write to one (the whole project if the top-level name is derived), paths that moves connect with over 128 others, and top-level directories that receive a move from another project. For a name used as a file and as a directory they check only that the bytes survive.
- Other features compact the packs too, so a purge that leaves a pack unchanged shows only in a schedule whose only feature is `purges`. That feature has no hosts or folders, and the thief of `theft` does not purge; the tests of `internal/archive/purge` cover those.
- In `theft`, an honest edit made during the theft may end as a conflict copy, or in the directory to which the thief moved it. The operator knows how far the stolen device was backdated, or else its owner wrote no file.
- A removed file may return to a folder if another peer renamed it or removed another file at its path, unless that peer had synced the change before the file existed. It may also return after a restore of the removing peer, or if a wiped or restored peer can have caught up with one that lacked the file's claim, unless its folder had synced the removal. Its bytes may stay in one other file if that peer had renamed a conflict copy that had them too.
- Each kind of action of the features may fail with those of `not_found`, `conflict` and `incomplete` that a race can cause. Only `eviction` and `pool` reject such a refusal if the peer is known to have the file, and no `conflict` needs evidence.
- The plan of a purge omits the versions that its device has erased. After a late cancel, any later purge in force therefore excuses such a version's absence.
- An unreadable version of a document excuses the edits from before the last loss of a disk in its project.
- In `mixed`, an edit need not survive a later purge of its directory, unless that was canceled in time. Only files that were saved through the API are checked for erasure. A follower's eviction, or a repeated one, needs only one other holder, and a copy of a bundle is recognized by its manifest unless a host lists it.
- In `mixed`, a restore excuses one conflict copy of a document if the peer's folder can have had an unsent edit of it. A prune of a document excuses its unmerged versions unless the common base of each pair is still readable.
- In `mixed`, after the loss of a disk, a folder may keep and report a document beside a conflict copy that no peer can read. It must have all changes of some version that is gone; the history does not show which version that copy is.
