# A restored device that meets only lagging peers serves old versions (open)

- Found by: the fault tests of the first round.
- Symptom: after a restore of the whole peer directory or of a disk image, the device answers with old versions and no gap. A wiped neighbor that
  catches up with it can publish a removed file again.
- Cause: the backup also has the record of the last claims.
- Why there is no fix: the device and every peer in reach have exactly the state that they would have if the later claims had never been written.
  Only waiting for all subscribers would tell the two apart, and one shelved drive would then block every restore and every offline start.
- Test: `TestRestoredDeviceThatMeetsOnlyALaggingKeeperReportsAGap`, expected to fail.
