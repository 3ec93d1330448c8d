# Bug: folder-hard-link-shares-incoming-metadata

**Found by.** A model tester of folders.

**Symptom.** An incoming `chmod +x` of one hard link was published for the other.

**Cause.** It changed the shared inode.

**Fix.** Such a file is written again.

**Tests.** `TestIncomingMetadataReplacesAHardLinkOrAFileOfAnotherUser`.

**Cost.** A write of the whole file.
