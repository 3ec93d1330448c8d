# Bug: folder-stalled-rewrite-published

**Found by.** A model that ran the fault tests of folders.

**Symptom.** A rewrite in place that keeps the size and stalls for 5 s with the file open is published half-written. The finished save supersedes it.

**Cause.** `allowsWriter` permits that read, so that a file which a program never closes is synced.

**Fix.** None keeps both promises. A program overwrites some bytes and then idles with the file open. In one history it has finished, and the peers must
converge within 90 s. In the other it continues after 100 s, and nothing may be published. Until then the system calls are equal. A longer delay only moves the boundary, which is now [10 minutes](../folder-large-changes.md#files-that-stay-open).

**Tests.** `TestStalledRewriteInPlaceIsNotPublished` and `TestFileWithAWriterIsReadOnlyIfItIsNoStalledSave`.
