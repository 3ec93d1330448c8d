# A prune took a move to a project that its device lacks for a delete

- **Found by** a model developer, as the limit of [an earlier fix](bug-prune-after-move-between-folders.md).
- **Symptom:** After a move between the folders of two projects, the keepers erased the source while only a laptop had the destination.
- **Cause:** The prune searched only its own device's projects for the deleted trees.
- **Fix:** For each other project of a device that ended a selected version, it calls `tree-search/1` on a subscriber, and counts the copies of what that finds. It prefers the deleting device, because the add may have reached no other.
  If no subscriber has a complete answer, it spares that device's deletes and names the project. A revoked device counts with its last subscriptions, because its copy is lost.
- **Rejected:** Sparing all deletes of devices with other projects, or of those that are offline, would spare nearly every delete: most come from laptops. A `moved_to` record from folders would miss a copy followed by a delete, and all existing claims.
- **Still open:** If the delete has arrived but the add has reached no other device, and its author is offline, all reachable devices have the same claims as after a plain delete. No rule can tell them apart. The author keeps its copy.
- **Cost:** Such a prune waits up to 5 s for offline subscribers, and one subscriber of each project reads all of its claims. Devices without this service count as unreachable.
- **Tests:** `purge/tree_search_test.go`. Its last test is the expected failure for the open case.
