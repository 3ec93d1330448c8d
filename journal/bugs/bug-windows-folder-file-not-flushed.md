# Bug: windows-folder-file-not-flushed

**Found by.** A model that reviewed the assumptions about operating systems.

**Symptom.** Predicted. After a power cut, a folder's copy of a published file is damaged, and counts as an edit.

**Cause.** `FlushFileBuffers` refuses a handle that is open only for reading, and the refusal was ignored.

**Fix.** The file is reopened for appending and flushed, as directories are. That is impossible for a read-only file, and while a program denies others write access.

**Tests.** None in the repository, because no call shows a flush. Under Wine 8 the first flush gave "Access denied", `Sync` then returned no error, and the stat signature stayed equal.

**Cost.** During the flush, an open that denies others write access fails.
