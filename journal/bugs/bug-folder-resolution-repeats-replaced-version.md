# A resolution keeps a version that a concurrent edit has replaced (open)

- Found by: a model that compared the results of a stopped and a paused peer, for pairs of shell commands.
- Symptom: None of 729 pairs on plain files differed in contents, and 31 of 289 pairs on a conflict did. In each, one result has a further copy of an old version. No save is lost.
- Cause: Removing one side of a conflict repeats the other. A paused peer's edit is concurrent with that repeat, which stays as a conflict copy. A stopped peer's edit supersedes it.
- Test: `TestEditBesideAResolutionHasOneOutcomeWhetherThePeerWasOfflineOrStopped`, expected to fail.

## A fix that was undone

Commit b1e7b61 let the merger record the edit as the merge of both, as it does for a folder's `touch`. That needs no change of the fold or the protocol. The edit had to descend from the repeated version,
and neither side could have discarded an ancestor of the other. On three real peers, files and a bundle then ended without a copy.

- For all repeats, `faults` with 12 peers failed 1 of 2 seeds, with differing final reads in a run that had such a merge. Its checker also allows only the claims that clients requested. So the commit covered only a folder's repeats, and that seed passed.
- A model tester moved the copy onto the real name and edited it before the next scan, while another member removed the copy. The side that the second had kept was merged away. Commit 242a6e4 fixed that case.
- Another model tester got the same result with a `restore` of the other side.

Both have one cause: an edit that supersedes the primary side may have its bytes from the other side, and is then an opposite resolution. By reading, `cp COPY NAME` followed by an edit gives the same claims
as an edit of the primary side, so no rule can tell them apart, in the merger or in the fold. A needless copy is the lesser harm, and both commits were undone.
`TestOppositeResolutionsKeepBothSidesIfOneIsEdited` fails with b1e7b61.

A rule in the fold was not built. Besides that ambiguity, a purge or a revert of the edit must bring the repeat back. So it would stay an unlisted head, which every command would have to supersede.
