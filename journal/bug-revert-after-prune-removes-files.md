# A revert after a prune removes converted and moved files (open)

- Found by: a model tester of the operator's tools.
- Symptom: `device revert` empties a converted library and removes a file that was moved to another project, and reports them as skipped.
- Cause: `computeChange` decides for each register. It skips the pruned sources, and deletes the destination, which has no earlier value.
- Fix: none was attempted, for lack of time. Exempting the whole command could keep unrelated changes of the same claim, so the exemption should name permanodes. Across projects, the `moved_to` records of skipped files name them.
- Test: `TestRevertKeepsABundleWhosePlainFilesArePruned`, an expected failure.
