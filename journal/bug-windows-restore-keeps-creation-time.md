# Bug: windows-restore-keeps-creation-time

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On Windows, a peer directory that is restored with its creation times starts no catch-up and serves old values.

**Cause.** `readChangeTime` returns the creation time there, which a program can set.

**Fix.** None was attempted; the bug is open. The witness should also compare the NTFS file ID.

**Tests.** None. Linux uses the ctime, which a program cannot set.
