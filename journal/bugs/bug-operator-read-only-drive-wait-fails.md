# Bug: operator-read-only-drive-wait-fails

**Found by.** A model tester of the operator's tools.

**Symptom.** `wait` on a read-only drive reported a timeout at once.

**Cause.** Any error of the catalog exchange counted as a timeout, including the refusal of claims that were applied in memory.

**Fix.** That refusal is no failure, and other errors are passed on.

**Tests.** `TestReadOnlyBackupWithoutLockFileIsServedAndAwaited`.

**Cost.** None.
