# An index rebuild reopened an accepted gap

- **Found by** a model that read the code.
- **Symptom:** After `project accept`, a rebuild of the whole index reported the same lost claim again. An acceptance that the disk refused also undid the earlier ones of other projects.
- **Cause:** The damaged record stays in its pack, and nothing recorded its acceptance. The undo cleared the list of accepting projects.
- **Fix:** The acceptance that ends the last loss writes the damaged byte ranges to `store/accepted-damage`, and a replay reports no loss within them. Damage to a blob that is still indexed is left out, because nobody has seen it. The undo restores the list, unless a loss was added meanwhile.
- **Rejected:** Compacting the damage away, because a pack with an unreadable sector stays.
- **Test:** `TestAcceptedLossStaysAcceptedAfterAnIndexRebuild`, `TestIndexRebuildReportsDamageThatWasUnknownAtTheAcceptance`, `TestFailedAcceptanceKeepsEarlierAcceptances`.
- **Cost:** That acceptance reads each damaged small pack and the blob locations. While another project still has a gap, a rebuild can report an accepted claim again.
