# FAT and exFAT hide interrupted installs and some restores (open)

- Found by: model testers of folders and of recorded requests, as variants of bugs that are fixed on other disks.
- Symptom: after a crash during an install, an edit becomes a conflict copy and a delete is undone. A restore in place that only removes files is
  published, unless it is a mass delete.
- Cause: these disks have no inode numbers, no ctime and no atomic rename.
- Fix of the restore: the record of a directory keeps its mtime. Not every system advances that, but no delete sets it back, so an earlier one is a
  sign, unless a time zone or another recorded directory explains it. The root of the folder or of a volume has no such record.
  It costs one `stat` for each flush of a directory. A delete on a machine whose clock is behind can be held. About 6,000 simulated histories had no false hold.
- The install stays open. A rename that a power cut or an unplugging interrupts can lose both names, or the new one while the old file stays. The disk then equals
  that of a finished install and a user's delete or edit. Publishing would remove a version that nobody saw, so both are kept. After a mere kill
  the staged name would decide, given proof that the volume has stayed mounted. That was not built.
- Tests: `TestRestoreThatOnlyRemovesAFileIsHeldOnExFAT`; `TestDeleteAfterACrashDuringAnInstallIsPublishedOnExFAT`, expected to fail.
- A backup whose directory mtime is earlier by exactly a time zone's offset is not held: `TestRestoreOfADirectoryFromExactlyAnHourBeforeIsHeldOnExFAT`, expected to fail.
