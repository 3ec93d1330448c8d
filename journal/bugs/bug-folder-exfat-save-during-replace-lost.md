# Bug: folder-exfat-save-during-replace-lost

**Found by.** A model tester of folders.

**Symptom.** On exfat-fuse, 8 to 13 of 150 saves at the moment of a replacement were in no store.

**Cause.** The name was absent between three renames, and without RENAME_NOREPLACE the second replaced what a program had created there.

**Fix.** There, one rename replaces the file, which stays open so that a concurrent write is copied to `recovered-*`. A new file gets its name by `link` where the disk has hard links. The script loses 0 of 150.

**Alternatives and limits.** Reserving the name with an empty file was rejected without a trial: after a crash that file would be published. A window of one system call remains, between the last `stat` and the rename, for a program that renames its own file to the name, or creates the name of a new incoming file. No call of such a file system closes it.

**Tests.** `TestReplacementWithoutAnExclusiveRenameNeverFreesTheName`, `TestWriteToAnOverwrittenFileIsRecovered`.
