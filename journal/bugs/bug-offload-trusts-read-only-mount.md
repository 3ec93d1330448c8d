# `offload` missed a write behind a read-only bind mount

- **Found by** a model tester of the clients, by reading.
- **Symptom.** A clip on exFAT was rewritten with its size and mtime during the wait, through another mount, and the card was "safe to erase".
- **Cause.** `HasReliableChangeTime` took the flag `ST_RDONLY`, which is that of one mount, for a volume that cannot change.
- **Fix.** On Linux, FAT, exFAT and FUSE volumes are always read a third time. The superblock's flag would not do: a FUSE mount can show a writable directory, and an error can remount a volume after the write.
- **Cost.** One more read of a locked card on Linux.
- **Test.** `TestWriteBehindAReadOnlyBindMountIsUnsafe`.
