# A restored device that meets only lagging peers serves old versions (open)

- Found by: the fault tests of the first round.
- Symptom: after a restore of the whole peer directory or of a disk image, the device answers with old versions and no gap. A wiped neighbor that
  catches up with it can publish a removed file again.
- Cause: the backup also has the record of the last claims.
- Attempt: after a detected restore, the project caught up until it had met every subscriber. One absent subscriber then blocks the device, and `TestRestoreByCopyCatchesUpBeforeItAnswers` fails, so it was dropped.
- Test: `TestRestoredDeviceThatMeetsOnlyALaggingKeeperReportsAGap`, expected to fail.

## Why it has no fix without false holds

A laptop, a server and a desktop keep a project. The laptop's directory is copied while the desktop goes to sleep. In history 1 the laptop then saves a version,
which reaches the server; in history 2 it saves nothing. In both, the server is switched off, the copy starts on a new disk, and the desktop wakes.
The copy and the desktop have the same bytes in both histories. History 1 needs a gap or a refusal. History 2 is an ordinary move to a new disk, where a gap would be false, and
would refuse `reclaim` and `project drop` until every subscriber, shelved drives included, had been met. A rolled-back disk image even equals an ordinary start.
Only a record outside the backup could tell them apart, and that dies with the disk in the usual reason for a restore.

That does not cover the removed file that returns. Its folder cannot tell a claim that never left from one that an absent device has deleted, so it must publish the file.
But it could withdraw that copy when the first claim and its delete arrive. That was not tried.
