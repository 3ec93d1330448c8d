# Bug: history-rename-splits-pending-merge

**Found by.** A model tester of recorded requests.

**Symptom.** A rename in a stopped folder left each edit in a file of its own.

**Cause.** `moveFile` took it for the move of one side of a conflict.

**Fix.** A move splits off a version only if the disk had records of other versions. Otherwise it moves the permanode with all heads.

**Tests.** `TestRenameTakesAlongAConflictThatTheDiskNeverHad`.
