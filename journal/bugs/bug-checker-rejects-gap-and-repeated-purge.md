# The checker rejected two documented outcomes

- **Found by** a model developer's sweep of the workload `features` (seeds 203005, 203006 and 203017, 20 peers, 15 s).

## A drop during a gap

- **Symptom:** `project drop` was refused for lost claims after the peer had listed the project again.
- **Cause:** In a repetition of 203005, the only keeper of a project was wiped, so two of its claims were lost for good. The project answers with a gap,
  and a drop must wait for `project accept`. The checker took the listing as the end of every loss. 203017 had the same message, and passed when repeated.
- **Fix:** The refusal is explained if the peer reported missing claims directly before it, and its last listing lacks a file that it can have had on a lost disk.
- **Test:** `TestEviction`, cases "drop is refused ...".

## A purge of an erased version

- **Symptom:** A version was unlisted on all four peers, although both purges whose plans listed it were canceled, one of them late.
- **Cause:** A purge also covers the versions that an earlier one has erased, so that a cancel of the earlier one brings none back. Its plan does not list
  them, and the checker knew only the plans. One peer shows this: purge `d/a`, wait for `deleted`, purge `d`, cancel the first purge. `d/a` stays hidden, and the second plan lacks it.
  The history of 203006 was not kept, and its repetition and three runs with more cancels passed. So this explains the symptom, but is not proven for that run.
- **Fix:** A later purge in force excuses an unlisted version, never a listed one without bytes, if an order that selected the version is at least one delay older. Moves are not recorded, so its path is not compared.
- **Test:** `TestPurges`, cases "a purge of an erased version before a late cancel" and "a purge that hides a version that it does not list".
