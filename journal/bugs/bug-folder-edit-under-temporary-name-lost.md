# Bug: folder-edit-under-temporary-name-lost

**Found by.** A model tester of folders.

**Symptom.** An edit under a temporary name that restored the mtime was never published.

**Cause.** The same shortcut as in [folder-mmap-edit-lost](bug-folder-mmap-edit-lost.md) attributed the new ctime to the rename.

**Fix.** The shortcut is gone.

**Tests.** `TestWriteWithoutAnEventIsPublishedAlthoughItRestoresTheModTime`.

**Cost.** See that entry.
