# Bug: folder-rename-splits-unseen-conflict

**Found by.** A model tester of folders.

**Symptom.** A rename in a stopped folder split a conflict that its user never saw.

**Cause.** `moveFile` took it for the move of one side of a conflict.

**Fix.** A move splits off a version only if the disk had records of other versions. Otherwise it moves the permanode with all heads.

**Tests.** `TestRenameTakesAlongAConflictThatTheDiskNeverHad`.
