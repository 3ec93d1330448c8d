# Bug: folder-mmap-edit-lost

**Found by.** A model tester of folders.

**Symptom.** An edit through a memory map that restored the mtime was never published, and the next incoming version destroyed it.

**Cause.** `isMetadataEvent` attributed a new ctime to the event for attributes, on the premise that every write raises an event.

**Fix.** The shortcut is gone: each new ctime causes a read.

**Alternatives and limits.** A record that is marked as unverified would only postpone the read to the next scan.

**Tests.** `TestWriteWithoutAnEventIsPublishedAlthoughItRestoresTheModTime`.

**Cost.** A rename, a `chmod` or a new attribute of a file over 1 MiB reads it once on that device, so goal T17 is missed: the peers read 400 MB for a file of 200 MB (`pmesh-cluster bench T17 --scale 0.1`, 3 runs). A move is published before that read.
