# An unsent edit lost its base in a recovery

- Found by: the checker of `mixed`, once its exemption was removed.
- Symptom: After a copy or a restore of the peer directory, or `device renew`, an edit became a new file and a conflict.
- Cause: Each recovery dropped the record of a changed file.
- Fix: The header says how old the records can be. A file that was saved after its record, and equals no version, is an edit of the recorded one if the marker
  is the state's, or if the file has no later version.
- A failed attempt: That alone lost a file which was moved to a former path and replaced, because the recovery removed it as an old copy. `doubtReplacedFiles` prevents
  that. The simulation's `mayBeInHistoryOnly` would have hidden it, and now covers only ignore rules.
- What stays: With an older state and a later version v2, "v1 plus an edit" is also "v2, its change taken back, plus an edit". They need different merges, so both versions stay.
- Tests: `TestUnsentEditKeepsItsBaseAfterARecoveryIfTheDiskCannotHaveHadAnother`, `TestFileThatIsMovedToAFormerPathDuringARecoveryStaysInTheFolders`.
