# The last check of the promises

A model that had written none of the product made these checks. All ran on real processes, on a machine with a load average of 300 to 1,200, whose host took
30 to 65% of the processor time. So they show wrong answers and no times, and the plan of 20 seeds of each workload was not reached.

## Runs

A workload is `pmesh-cluster generate WORKLOAD --seed SEED --peers 20 --duration 15`, and `theft` has 6 peers and 10 s. The ten are `faults`, `faults-uneven`, `features`, `command-faults`,
`folder-faults`, `new-subscribers`, `locks`, `path-races`, `reorganize` and `theft`.

| Commit | Runs | Seeds | Passed |
| --- | --- | --- | --- |
| f9325908 | The reproductions of earlier bugs, except the groups of the store, the network and retention | | 207 of 207 |
| f9325908 | The ten workloads | 500001 to 500010 | 99 of 99 |
| f9325908 | 16 load drivers of earlier checks, with 1 to 4 rounds | 500001 to 500004 | 59 of 64 |
| f9325908 | Combined features, below | 2 to 9, 11 to 17 | 14 of 15 |
| After 29201654, with both fixes below | The ten workloads | 510001 to 510010 | 74 of 74 |
| 184bd233 with both fixes, just before the last product commits | Reproductions, until the time ended | | 149 of 149 |
| The same | Combined features 9 and 21, retention 500001, and the drivers of clients, folders and merges with 520001 | | 6 of 6. That of histories failed to set up its network. |

Not run: the reproduction with 700,000 deleted files, the drivers of the hot directory and of the folders' pairs of operations, `power-cuts`, and anything at 1,000 peers.

## Combined features

Twelve peers had an open project, two private ones, of which one had no keeper, and one that became private. Two wrote through drives and two through folders. There were four hosts with access,
added disks, a host without access, a guest and a member who lost access. Each seed made 180 random saves, appends, moves, locks, purges, prunes, evictions, drops and forwarded reads, with kills, pauses,
index rebuilds, unplugged and lost disks and wipes. Seeds 11 to 17 also shared bytes between scopes, moved files between projects, and had hosts leave or lose access.

Every name and every version had a random marker, which the check sought in all files of all peers. No device had a marker that it had no access to. At the end a new subscriber read every current file from two hosts alone.
Each file had one writer, so these runs say nothing about concurrent edits. Four scripted cases covered open files under a purge, locks under changes of access, what a former member can query, and a wipe under an open drive.

## Finds

| Find | Cause | Result |
| --- | --- | --- |
| Seed 9: a folder's peer kept bytes of a purged file, and reported `deleted`. A script then left 164 MiB. | The folder had stopped storing a state that was overwritten meanwhile. Those chunks belong to no version, and only an absent node requested a sweep. | Fixed: a purge sweeps after an aborted write. A sweep after every crash would also cover a crash in between, but costs each host a pass over its store, so the manual names that case. |
| A lock outlasted its holder's write access, and the holder could not end it. | Only a revoked device's locks were ignored. | Fixed |
| Retention, 500001: a small version stayed at two of three copies for 60 s with all hosts up, and had three 80 s after the check began. | Not diagnosed. Hosts had just joined again, and the number of copies had risen. | Open; seen once in four seeds. The seed passed when repeated on 184bd233. |
| Comparison of views, three of four seeds | `find --text` now matches the tags of parents, as documented. The `log` of a path has moves away from it, which the driver does not expect; 8402b36 fails the same way. | With a corrected model, one search returned two entries more, and in a repeat three logs lacked some moves away. Whether the model or the product is wrong is not settled. |
| Network, 500004 | A peer did not start within 30 s at a load of 925. | Not repeated |

## Changed tests

| Change | Verdict |
| --- | --- |
| The checker excused a save under a lock by any later save that had listed it. | Too wide. That save now needs a response or a trace, and must not be a loser's over the final holder's. |
| Tests of damage flipped a bit in a stopped peer. | The start could find it first. They now flip it after the start. |
| The model of stored database logs lost its bound of 2% refusals. | It now allows none after an import or a `put`. That showed that `put` deletes only the listed log, so a conflict copy of the log still gets the database refused. |
| The retry in `TestSavePatternsKeepThePermanode` | As strict: the time between the two renames decides it, before any result is read. |
| `TestWrongDeltasAreRefused` | As strict |
| The crew's transfers have one clip and 8 s, for two and 15 s. | The bounds are about equal as ratios, but the load is half. |
| The household links are judged by the median of five seeds. | The median has the limits of the former single seed. Each seed may miss them by 15%. |
| 42 tests of 8402b36 are gone. | By their names, most went with the old pacers and the inference of logs. Those of corrupt stripes, relays, pins and encodings have successors. They were not compared line by line. |
