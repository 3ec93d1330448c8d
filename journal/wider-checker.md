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
