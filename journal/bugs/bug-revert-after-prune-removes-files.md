# A revert after a prune removes converted and moved files

- Found by: a model tester of the operator's tools.
- Symptom: `device revert` empties a converted library and removes a file that was moved to another project, and reports them as skipped.
- Cause: `computeChange` decided for each register. It skipped the pruned sources, and deleted the destination, which has no earlier value.
- Fix: `findKeptWrites` first finds, in all projects, the files whose version to bring back is pruned, and follows their removals to the writes that took
  the bytes: an equal tree of the same command, the bundle of a conversion, or a `moved_to` record. Those writes, named by command and permanode, are not
  reverted. It repeats this, because a kept version can be pruned after a further move. Nothing is recorded, so a revert after `purge --cancel` undoes them.
  Exempting the whole command was rejected: a folder's command has unrelated changes. A file that a kept move replaced comes back as a conflict copy.
- Same mistake: `restore --at --delete-newer` deleted such a destination. It still overwrites one that existed at that time, as requested.
  A revert of the delete of a renamed file listed its pruned version through `moved_content`, with no bytes.
- Cost: a revert reads the reverted claims of each project that has purges once more for each project that it changes.
- Tests: `internal/archive/purge/pruned_source_test.go`; all five fail without the fix.
