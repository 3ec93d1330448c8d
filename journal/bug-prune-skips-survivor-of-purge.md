# A prune never frees a version that survived a purge

- **Found by** a model that read the code.
- **Symptom:** A concurrent upload kept a file through a purge, and the file was then replaced. No prune selects the old bytes. A purge of the path does.
- **Cause:** Its content operation counts as purged, and a prune cannot name the confirmation that keeps it.
- **Fix:** None; the bug is open. The prune's lists, the fold's hidden heads and `findConfirmedTrees` would have to change together. It only costs space.
- **Test:** `TestPruneErasesAReplacedVersionThatSurvivedAPurge`, an expected failure.
