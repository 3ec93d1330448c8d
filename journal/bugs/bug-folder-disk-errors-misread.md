# Bug: folder-disk-errors-misread

**Found by.** A model that read the code.

**Symptom.** A full disk gave valid names a substitute. Files on a disk without fsync were never published. A directory called `.directory` blocked the removal of its parent.

**Cause.** Each place took every error, or every entry of a name, for one case.

**Fix.** The probe of a name is repeated with a valid one, EINVAL from fsync is accepted for a read, and only files are system files. EFBIG, which has no test, is retried only by a scan.

**Tests.** `TestFullDiskDoesNotMakeANameInvalid`, `TestFileOnADiskWithoutFsyncIsPublished`, `TestDirectoryWithTheNameOfASystemFileKeepsItsDeletedParent`.
