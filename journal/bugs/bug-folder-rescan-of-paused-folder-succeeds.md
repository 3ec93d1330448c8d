# `folder rescan` and `folder add` of a paused folder exited 0

- Found by: a model tester of clients, as a lead.
- Symptom: Both commands succeeded and did nothing. `folder add` already failed for a deleted remote directory, but not for a missing or replaced drive.
- Cause: A paused folder counted as not scanning.
- Fix: A rescan makes a paused folder try to resume at once, and fails with the reason if it cannot. `folder add` fails for every pause except catching up.
- Failed attempt: An error from the API made the checker report refusals. The API answers with the state `paused`, as before, and the command fails.
- Regression, found by a model that tested this fix: `folder add` reported a drive as missing that had just come back. It now tries to resume first, too.
- Tests: `TestRescanOfAPausedFolderFails`, `TestScanOfAPausedFolderFailsUntilItsFaultHasEnded`.
