# Bug: client2-annex-object-taken-for-lock

**Found by.** A model tester of clients.

**Symptom.** The git-annex object of a file such as `yarn.lock` was not saved, without a notice.

**Cause.** Every `*.lock` below `.git` counted as a lock file.

**Fix.** Nothing below `annex/objects/` does, outside `refs/`.

**Tests.** `TestAnnexedFileIsNoLockFile`.
