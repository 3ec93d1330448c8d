# Bug: client2-get-shares-metadata-of-hard-links

**Found by.** A model tester of clients.

**Symptom.** `get` over two hard links gave both the mtime and executable bit of one file.

**Cause.** A file with equal bytes got its metadata in place.

**Fix.** A file with hard links is written again if its metadata differs.

**Tests.** `TestNewModTimeDoesNotReachAHardLink`.

**Cost.** On Windows, every file with other metadata is written again.
