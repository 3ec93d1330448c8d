# Bug: merge-rename-splits-pending-merge

**Found by.** A model tester of merges.

**Symptom.** A rename during a pending merge forked the document.

**Cause.** `moveFile` took it for the move of one side of a conflict.

**Fix.** A move splits off a version only if the disk had records of other versions. Otherwise it moves the permanode with all heads.

**Tests.** `TestRenameTakesAlongAConflictThatTheDiskNeverHad`.
