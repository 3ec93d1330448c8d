# Bug: folder-mtime-of-foreign-file-blocks

**Found by.** A model tester of folders.

**Symptom.** An incoming mtime of another user's file blocked the folder.

**Cause.** Only the owner may set it, and the refusal left a doubt in the record.

**Fix.** Such a file is written again. A refused call leaves no doubt, so deletes in a directory that cannot be renamed are published too.

**Tests.** `TestIncomingMetadataReplacesAHardLinkOrAFileOfAnotherUser`, `TestDeleteIsPublishedWhileTheRenameOfItsDirectoryIsRefused`.

**Cost.** A write of the whole file, which then belongs to the peer's user.
