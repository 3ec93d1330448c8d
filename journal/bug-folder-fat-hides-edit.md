# Bug: folder-fat-hides-edit

**Found by.** A model that wrote the limits of folders.

**Symptom.** On FAT, an edit of a file over 1 MiB that keeps its size and mtime while the peer is stopped is published only when the file is about to be replaced.

**Cause.** FAT has no ctime.

**Fix.** None; the bug is open. Only a read of the whole drive at each start could find it.

**Alternatives and limits.** The test is expected to fail.

**Tests.** `TestEditThatKeepsSizeAndModTimeIsFoundOnFATAfterAStop`.
