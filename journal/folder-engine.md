# A folder engine with three trees

## Problem

The first engine compared a path's record with the disk and the project, and acted at once. An audit found about twenty
ways in which that lost or falsified a change. Most had one of three causes: a name stood for an identity (swapped names lost
their tags), the record was written after the disk (a crash during a rename published it), or an absence counted as a delete
whatever its cause (an unmounted volume, an ignore rule, a restored backup).

## Decisions

**Nodes, not paths.** A node has a location and a value in the local, the remote and the synced tree. The observers decide which
node an entry is: a recorded inode or permanode outranks the name. Without stable inode numbers (exFAT, FUSE, SMB), bytes
identify a file, and a sample of its children identifies a directory. A birth time tells a rename from a reused inode.

**The planner sees one node.** A diff of whole trees costs O(n) for each event. `plan.PlanNode` returns one operation, or what
the node waits for: another node, a deadline, content or a scan. A waiting node is not looked at until that changes. Only
directories and unsettled nodes are in memory.

**Waits can form cycles**, as in a swap. Ordering operations globally would need the whole plan. Instead an entry takes a
substitute name after a timeout (300 ms on the disk, longer in the project) and its real name later.

**Intent before effect.** A round commits what it is about to do, does it, and commits the result. After a crash such a record is
*doubted*: the file's bytes decide whether it is the old version, the intended one, or unrelated. An unrelated file never
supersedes the recorded version. The conversion from format 1 turns each of its uncertainties into such a doubt, so it
needs no logic of its own to avoid false publications.

**Urgency belongs to a claim.** My first version judged it for each batch of events. Beside 20,000 new files, a 4 KiB edit then had
a p99 of 1.4 to 2.8 s. With the urgency of each claim it was 426 ms (the old engine: 321 ms), on a loaded machine.

**A version that every store has lost** is published again only by its author's folder. Another device's folder keeps the file
and is `blocked`, because the author may return with later claims that a new version would override. A file that the project
moves to that path gets a substitute name. Two of 200 `folder-faults` seeds ended so, and the checker now compares that file at its real path.

## Measurements

`pmesh-cluster bench` on an idle machine with 32 cores, three alternating runs. The new side has all other changes up to f38933c too.

| Folder to folder | 60c0230 | f38933c |
| --- | --- | --- |
| 20,000 files of 4 KiB | 2.87, 3.91, 4.30 s | 4.33, 5.21, 4.84 s |
| 2 GiB | 17.3, 4.24, 4.16 s | 4.36, 4.34, 4.42 s |

Small files are about a quarter slower. I have not found the cause: a CPU profile has no dominant function, and the additional
commit of each round's intents is only a suspect.

Go benchmarks on tmpfs, on a loaded machine:

| Benchmark | Result |
| --- | --- |
| CPU time for a new file beside 100 and 100,000 entries, one in decomposed Unicode | 5.5 and 5.8 ms |
| Scan of 100,000 files with 300 ignore rules | 1.3 s |
| CPU use of a peer with 50,000 files that wait for content, with and without the folder | 7% and 11% of a core |

The first of these took 67 ms until the benchmark stopped using `foldertest.Disk`, whose `Sync` lists the directory.

## Not done

- An append to a large file and a clone of one read the whole file.
- The Windows code that releases the watch handle before an ejection has run only under Wine.
- After a store is wiped, an unsent edit is published as a new file, so its predecessor becomes a conflict copy.
