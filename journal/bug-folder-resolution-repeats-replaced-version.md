# A resolution keeps a version that a concurrent edit has replaced (open)

- Found by: a model that compared the results of a stopped and a paused peer, for pairs of shell commands.
- Symptom: None of 729 pairs on plain files differed in contents, and 31 of 289 pairs on a conflict did. In each, one result has a further copy of an old version. No save is lost.
- Cause: Removing one side of a conflict repeats the other. A paused peer's edit is concurrent with that repeat, which stays as a conflict copy. A stopped peer's edit supersedes it.
- Open: The folder could ignore the repeat, but would then add the needless copy in both cases. The fold should let an edit supersede the repeats of its base,
  which needs a new protocol version. That was not tried.
- Test: `TestEditBesideAResolutionHasOneOutcomeWhetherThePeerWasOfflineOrStopped`, expected to fail.
