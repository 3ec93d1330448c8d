# Checking the commands that lose data

## Problem

About 7,000 seeds had passed on the first release, yet members found that `put --copies 2` could confirm one copy and that `evict` could
free the last one. The workloads never ran `restore`, a conflict resolution, `put --copies`, `offload`, or a drop followed by a keep.
Three rules also excused more than their cause.

## Options

| Option | Result |
| --- | --- |
| Add the commands as schedule steps, under the rules for claim sets | Not built. A restore or resolution takes its argument from an earlier answer, which an open-loop schedule cannot do. |
| Script each known fault | Rejected: it finds only what is known. The packages' tests do that. |
| Random actors in projects of their own, with a few general rules | Chosen: the features `saves` and `versions`, and more actions in `eviction`. |

What made the rules able to see something:

- **Exact states.** An actor reads the claim count before it lists a file and after it changes it. If the count rose by one, the checker
  knows exactly what the change replaced. The actors take turns within a tick, so 90% of the removals are exact, and partitions supply the concurrency.
- **Asking the keepers.** Reachability alone cannot refute "2 copies confirmed". The runner asks every keeper for the saved bytes as soon
  as the command exits. A 4 MiB clip that another peer overwrites on sight keeps the window open for long enough.
- **Partitions that keep changing.** K16 needs a write on one side and a keep on another. Beside evictions only six drops a run succeeded,
  and 24 seeds did not find it. With groups that do nothing else, 3 of 8 seeds did.

## On the first release

Eight seeds of `command-faults`, 20 peers, 15 s, against commit `60c0230`:

| Fault | Report | Seeds |
| --- | --- | --- |
| K1, a wrong count of copies | "confirmed 2 copies, although only the peers [8] can have had the saved bytes" | 5 |
| K2, the last copy is freed | "succeeded, although only the peers [] can have confirmed a copy" | 2 |
| K6, a confirmed save is deleted | "which no peer has at the end, although no later write removed it" | 8 |
| K9, opposite resolutions | "has no version at the end, although each removal left one" | 8 |
| K12, a restore without content | "the restore saved a version without its content" | 6 |
| K16, an old answer | "lacks the file of the put" | 3 |

## The narrowed rules

| Before | Now |
| --- | --- |
| A rename excused every removed file of its top-level directory. | It excuses the files that it renamed. |
| An interrupted drop, or a lost disk, excused `catching_up` for good. | Until the peer's next listing. |
| One write without a known holder disabled the count of incomplete versions. | Each such write excuses one. |

## On format 2

All runs had 20 peers and 15 s of load, on 4-core VMs. Each row is a later commit than the one before.

| Commit | Passed | What the failures were |
| --- | --- | --- |
| About `100c190` | `command-faults` 100 of 100, `faults` 27 of 27, `features` 56 of 58 | The checker miscounted cached files. |
| `9d2d21c` | `folder-faults` 198 of 200, `features` 49 of 50 | A file under a reported substitute name, which the checker now follows. `put --copies` counted a device that lacked the confirming claim: a real fault, fixed in `df7ff61`. |
| `c0aa9de` | `pool` 49 of 50, `command-faults` 49 of 50 | A leaving host freed a file between a listing and a read, which is allowed. The same `put --copies` fault. |
| `92dce55` | `command-faults` 150 of 150, `pool` 150 of 150, `features` 72 of 75, `folder-faults` 99 of 100 | A folder held ordinary offline edits as a suspected restore: a real fault, fixed in `5015752`. Seed 5080, see below. |
| `7ec6c07`, then `486a3fc` | `command-faults` 200 of 200 (seeds 7001 to 7200, on the second), `pool` 93 of 93, `faults` 41 of 41, `theft` 18 of 18, `features` 74 of 75, `folder-faults` 197 of 200 | Seed 5037: a wiped peer served its own new file after another peer had moved it, and the checker took that as having caught up. Seeds 7073, 7140 and 7196, see below. |

In seeds 5080 and 7196 every store had lost some versions. The folder that kept those files has a directory under a substitute name.
The checker follows substitute names only for files, so it reports these runs.

In seeds 7073 and 7140 one folder lacked files that the others had. The engine checked a directory's remote path only once, so it missed a
second move below a moved ancestor, and listed the directory as empty; `623ed19` repeats the check until the path is stable. A temporary
fuzzer for directory moves also found a cycle in the remote tree, fixed in `4ee0df2`. One of its histories, with a restored state and a
cycle of local and remote moves, did not converge and was not diagnosed. Seed 7140 still fails in about half of its runs, on a substitute name.

A review of the checker narrowed three more excuses: a leaving host counts only from the start of its `pool leave`, a file must survive a
confirmed eviction even if its writer is wiped, and a moved own file is excused only from its put on.

Three runs at 1,000 peers on 32 cores had no violation: `faults` 2001 and `features` 2002 on `5a26181`, and `command-faults` 2003 on `486a3fc`. An earlier
`features` run exceeded the kernel's default `pid_max`, and found a nil catalog at a start, which was fixed.

Power was cut on VMs with three peers each, and every file was read back afterwards. No cut lost anything.

| Commit | Cuts during saves and evictions | Of them inside an eviction or compaction | Cuts around a migration | Of them inside it |
| --- | --- | --- | --- | --- |
| Before the folder engine and compression | 60 | 11 | 20 | 6 |
| `96d6339` | 25 | 25 | 14 | 4 |
