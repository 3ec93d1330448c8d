# A resolution keeps a version that a concurrent edit has replaced (partly open)

- Found by: a model that compared the results of a stopped and a paused peer, for pairs of shell commands.
- Symptom: None of 729 pairs on plain files differed in contents, and 31 of 289 pairs on a conflict did. In each, one result has a further copy of an old version. No save is lost.
- Cause: Removing one side of a conflict repeats the other. A paused peer's edit is concurrent with that repeat, which stays as a conflict copy. A stopped peer's edit supersedes it.
- Fix: The merger records the edit as the merge of both, as it does for a folder's `touch` (merger/metadata.go). Text files merged so already. The repeat must be a folder's, the edit must descend
  from the repeated version, and neither may have discarded an ancestor of the other. The fold, its index and the protocol are unchanged.
- Cost: The file is labelled as merged. Until the record is written, the API lists both versions.
- Tests: `TestEditReplacesTheSideThatAConcurrentResolutionKeeps`. `TestEditOfADiscardedSideLeavesTheSideThatAResolutionKeeps` fails without the last condition.
  On three real peers, files and a bundle ended without a copy, and were right after `mv`, `restore` and a prune.
- A regression, found by a model tester of this fix: one member moved the copy onto the real name and edited it before the next scan, and another removed the copy. The side that the second had kept
  was merged away, because the first folder publishes an edit of the primary side. There is now no merge if an editor has removed the discarded side too (`TestOppositeResolutionsKeepBothSidesIfOneIsEdited`).

## What stays open

- **The repeat of a command**, such as `rm` or `conflicts --keep` (`TestEditReplacesTheSideThatAConcurrentCommandKeeps`). The same merge was built for all repeats. `faults` with 12 peers then failed 1 of 2 seeds,
  with differing final reads in a run that had such a merge. That checker also requires that a project without folders and documents has only the claims that clients requested (P7). So the merge is limited to folders.
- **A rule in the fold** would need no claim. It was rejected by reading, and not built. Whether an edit descends from a version depends on claims that may arrive later, and a purge or a revert of the edit must bring the repeat back.
  So the repeat stays a head, and every command must supersede unlisted heads, or a delete of the edit would list the old version again.
- **An edit of the conflict copy** is a new file, which descends from nothing (`TestEditBesideAResolutionHasOneOutcomeWhetherThePeerWasOfflineOrStopped`). With a concurrent removal of the other side,
  these are opposite resolutions, of which both versions must stay. The edit of a moved file in seed 61682 of `TestHistoriesOfOpenBugs` is a new file too.
