# Bug: folder-exfat-remount-publishes-edit

**Found by.** A model tester of folders.

**Symptom.** A remount published a version of each file that was dated before 1980.

**Cause.** The record had the mtime from the cache of the driver, which the disk cannot hold.

**Fix.** A change from such an mtime to 1980 or to the future is not published.

**Tests.** `TestModTimeThatExFATCannotHoldIsNoEditAfterARemount`.
