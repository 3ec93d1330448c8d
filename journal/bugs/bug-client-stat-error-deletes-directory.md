# Bug: client-stat-error-deletes-directory

**Found by.** A model tester of clients.

**Symptom.** With allowlist rules, EIO from a directory's `stat` deleted it everywhere.

**Cause.** The rules were applied before the error, to a zero description.

**Fix.** The error of a known entry comes first.

**Tests.** `TestDirectoryThatCannotBeDescribedIsNotTakenForAnIgnoredFile`.
