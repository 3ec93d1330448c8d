# Bug: operator-read-only-backup-needs-lock-file

**Found by.** A model tester of the operator's tools.

**Symptom.** A read-only backup without `peer.lock` could not be served.

**Cause.** The probe for a read-only disk and the lock both needed that file.

**Fix.** Without it, the probe creates a temporary file, and a read-only peer locks its configuration file.

**Tests.** `TestReadOnlyBackupWithoutLockFileIsServedAndAwaited`.

**Cost.** None.
