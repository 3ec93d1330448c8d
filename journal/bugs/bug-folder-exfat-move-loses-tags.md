# Bug: folder-exfat-move-loses-tags

**Found by.** A model tester of folders.

**Symptom.** On exFAT, a file that was moved out of a removed directory became a new file.

**Cause.** It was published before the children of the missing directory counted as missing.

**Fix.** A new file without an inode number waits for that review.

**Alternatives and limits.** A renamed empty directory still becomes a new one there, because nothing on the disk identifies it.

**Tests.** `TestRenamesWhileStoppedKeepIdentities`.
