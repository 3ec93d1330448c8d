# `put` saved a torn file whose writer used a shared mapping

- **Found by** a model tester of clients.
- **Symptom:** It exited with code 0, and the start and the end of the file were of two states.
- **Cause:** A write to a dirty page changes neither the mtime nor the ctime.
- **Fix:** A file whose mtime is under two minutes old, which is longer than a page stays dirty by default, is read twice and the checksums are compared. The fingerprint of a bundle has checksums of such members and ctimes of the others. A mapping on a file system that never writes pages back, such as tmpfs, is still missed once its mtime is older.
- **Rejected:** An fsync before the read, which would make the next write change the mtime, but costs one for each new small file.
- **Test:** `TestWriteThroughAMappingFailsTheRead`, `TestWriteThroughAMappingToASentMemberFailsTheBundle`.
- **Cost:** A recent file is read twice and is sent without `sendfile`. A recent member of a bundle is read four times.
