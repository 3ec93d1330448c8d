# A prune trusted a slow clock

- **Found by** a model tester that followed public reports against other tools.
- **Symptom:** `--keep-within` took versions that a device 30 days behind had just ended.
- **Cause:** The age came from the date in the claim.
- **Fix:** Devices record when they index each claim. A prune asks its neighbors, and spares a version unless those times confirm its age.
- **On the way:** Local times alone would keep a new administrator device from pruning for the whole duration.
- **Test:** `TestPruneKeepsAVersionThatADeviceWithASlowClockHasJustEnded`, `TestNewDevicePrunesByTheArrivalTimesOfItsNeighbors`.
- **Cost:** One index lookup and row for each claim. Claims from before format 3 have no row, and their dates count if they follow the version's.
