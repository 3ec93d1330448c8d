# Failed runs of the fault workloads with format 3

Each is `pmesh-cluster generate WORKLOAD --seed SEED --peers 20 --duration 15 | pmesh-cluster run -`, on a loaded machine. `mixed` passed 110 of 110 seeds on 3b6a3b6, and 53 of 53 on d1ee843.

| Workload and commit | Seed | Violation |
| --- | --- | --- |
| `folder-faults`, 3b6a3b6, 114 of 121 passed | 201003 | The claim of a resolution was lost with three stores. One folder kept its file for good, although the project had those bytes as a conflict copy. Such a record is now rebound; the seed was not repeated. |
| | 201025, 201059, 201108 | A removed file is back. In 201059, both peers that had the delete were wiped. That one is [fixed](bugs/bug-folder-redundant-delete-lost-with-claim.md), and so is [another cause](bugs/bug-folder-delete-forgotten-before-claim-returns.md). |
| | 201038 | A renamed file whose claim was lost stays in one folder. |
| | 201065, 201118 | Not diagnosed. |
| `features`, d1ee843, 15 of 18 passed | 203005, 203017 | `project drop` is refused because of lost claims, at a time when the checker finds no cause. [The checker was wrong](bugs/bug-checker-rejects-gap-and-repeated-purge.md). |
| | 203006 | Four peers lack a version that is not purged. Two purges selected it, and both were canceled, one after the delay. It is not even listed. Presumably [a third purge covered it](bugs/bug-checker-rejects-gap-and-repeated-purge.md). |

The table shows the first reading. The causes that were found later: 201059 and 201118 were a delete that another device had published first, not `revertLostChanges`; 201025, 201108 and 201065 did not repeat;
201038 is [open](bugs/bug-known-lost-version-stays-in-one-folder.md). In 203005 the peer had a real gap and the checker was wrong; 203006 was presumably the checker too.
Before those fixes, `folder-faults` passed 145 of 149 further seeds on 05ddfa4.

## Upgrades of meshes in use

A model tester upgraded ten meshes of 5 or 8 peers to c9c7745, one device at a time: five from 60c0230 and five from 2ad0fa0, four of them with kills during the first start. They had documents, bundles, git repositories,
databases, conflicts, unsent edits and evictions, and from 2ad0fa0 also pins, pool copies and pending purges. Folders, listings, packs, `verify` and offline reads matched, and the two idle meshes gained no claim.
From 60c0230, `copies` rose from 3 to 4 in three runs, because followers' copies now count.

## Cost on the main job

`shoot-week`, seed 1, 1,000 peers and 20 s, on an idle 32-core AMD EPYC VM, alternately, with no violation:

| | 2ad0fa0 | 3b6a3b6 |
| --- | --- | --- |
| Small edits, p99, ms | 401, 293, 404 | 367, 334, 294 |
| Convergence of content, s | 1.20, 1.03, 1.17 | 1.19, 1.12, 1.24 |
| CPU time of the peers, s | 366, 335, 320 | 362, 343, 356 |
