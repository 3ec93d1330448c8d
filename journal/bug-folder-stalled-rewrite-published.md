# Bug: folder-stalled-rewrite-published

**Found by.** A model that ran the fault tests of folders.

**Symptom.** A rewrite in place that keeps the size and stalls for 5 s with the file open is published half-written. The finished save supersedes it.

**Cause.** `allowsWriter` permits that read, so that a file which a program never closes is synced.

**Fix.** None was attempted; the bug is open. `TestStalledCopyIsNotPublishedWhileItIsOpen` requires the publication of a finished update in place, which looks the same on the disk.

**Tests.** `TestStalledRewriteInPlaceIsNotPublished`, which is expected to fail.
