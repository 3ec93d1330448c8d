# FAT and exFAT hide interrupted installs and some restores (open)

- Found by: model testers of folders and of recorded requests, as variants of bugs that are fixed on other disks.
- Symptom: after a crash during an install, an edit becomes a conflict copy and a delete is undone. A restore in place that only removes files is
  published, unless it is a mass delete.
- Cause: these disks have no inode numbers, no ctime and no atomic rename.
- Why the fixes do not apply: a power cut can lose both names of a renamed file, so an absent staged file would be published as a delete that nobody
  made. Not every system updates the mtime of a directory there, so that sign would hold ordinary deletes. Neither was tried on these disks.
- Tests: `TestDeleteAfterACrashDuringAnInstallIsPublishedOnExFAT` and `TestRestoreThatOnlyRemovesAFileIsHeldOnExFAT`, expected to fail.
