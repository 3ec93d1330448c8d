# Bug: folder-fat-hides-edit

**Found by.** A model that wrote the limits of folders.

**Symptom.** On FAT, an edit of a file over 1 MiB that keeps its size and mtime while the peer is stopped is published only when the file is about to be replaced.

**Cause.** FAT has no ctime.

**Fix.** On a disk without stable inode numbers, `unit.Verifier` hashes each file and bundle member that the first scan did not read, and reports a difference as a write event.

**Alternatives and limits.** The folder can be `synced` before that has reached the edit. Without a ctime, the edited disk and an unchanged one differ only in the bytes, so the only alternative is to stay `syncing` for a read of the whole drive at each start: 7 hours for 4 TB at 150 MB/s, by calculation. That was not built. No call replaces a file only if its bytes are unchanged, so the window after the last read stays too.

**Tests.** `TestEditThatKeepsSizeAndModTimeIsFoundOnFATAfterAStop`, whose disk now lacks inode numbers, like FAT. `TestFolderOnFATIsSyncedOnlyAfterItsFilesAreVerified` is expected to fail.

**Cost.** Each start reads the whole folder on FAT, exFAT, FUSE and SMB, for a fifth of the time. An ejection during one of those reads fails.

The first version of the test simulated coarse times with stable inode numbers. That case still fails, but `localfs` reports no inode number on FAT or exFAT on any system, so the test now simulates that.
