# Bug: folder-open-file-prevents-keep

**Found by.** A model tester of folders.

**Symptom.** One open log kept a new folder from becoming a keeper.

**Cause.** The wait for another program had the same cause as the folder's own reads.

**Fix.** It has a cause of its own, which delays the subscription for at most 3 s.

**Tests.** `TestOpenFileDoesNotKeepANewFolderFromKeepingItsProject`.
