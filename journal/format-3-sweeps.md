# Failed runs of the fault workloads with format 3

Each is `pmesh-cluster generate WORKLOAD --seed SEED --peers 20 --duration 15 | pmesh-cluster run -`, on a loaded machine. `mixed` passed 110 of 110 seeds on 3b6a3b6, and 53 of 53 on d1ee843.

| Workload and commit | Seed | Violation |
| --- | --- | --- |
| `folder-faults`, 3b6a3b6, 114 of 121 passed | 201003 | The claim of a resolution was lost with three stores. One folder kept its file for good, although the project had those bytes as a conflict copy. Such a record is now rebound; the seed was not repeated. |
| | 201025, 201059, 201108 | A removed file is back. In 201059, both peers that had the delete were wiped. That one is [fixed](bug-folder-redundant-delete-lost-with-claim.md), and so is [another cause](bug-folder-delete-forgotten-before-claim-returns.md). |
| | 201038 | A renamed file whose claim was lost stays in one folder. |
| | 201065, 201118 | Not diagnosed. |
| `features`, d1ee843, 15 of 18 passed | 203005, 203017 | `project drop` is refused because of lost claims, at a time when the checker finds no cause. [The checker was wrong](bug-checker-rejects-gap-and-repeated-purge.md). |
| | 203006 | Four peers lack a version that is not purged. Two purges selected it, and both were canceled, one after the delay. It is not even listed. Presumably [a third purge covered it](bug-checker-rejects-gap-and-repeated-purge.md). |

## Cost on the main job

`shoot-week`, seed 1, 1,000 peers and 20 s, on an idle 32-core AMD EPYC VM, alternately, with no violation:

| | 2ad0fa0 | 3b6a3b6 |
| --- | --- | --- |
| Small edits, p99, ms | 401, 293, 404 | 367, 334, 294 |
| Convergence of content, s | 1.20, 1.03, 1.17 | 1.19, 1.12, 1.24 |
| CPU time of the peers, s | 366, 335, 320 | 362, 343, 356 |
