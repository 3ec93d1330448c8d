# Bug: operator-read-only-damage-reported-as-full-disk

**Found by.** A model tester of the operator's tools.

**Symptom.** `get` of a damaged file on a read-only drive blamed a full disk.

**Cause.** A read-only store reports no free space.

**Fix.** It has its own cause, with the code `incomplete`.

**Tests.** `TestReadOnlyBackupWithoutLockFileIsServedAndAwaited`.

**Cost.** None.
