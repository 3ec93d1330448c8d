# Bug: folder-exfat-move-publishes-substitute

**Found by.** A model tester of folders.

**Symptom.** On exFAT, a move of a substitute renamed the file to that substitute for everyone.

**Cause.** `rebindLocal` kept the name of the new node.

**Fix.** It takes the recorded name if the local name is unchanged.

**Tests.** `TestMovedSubstituteKeepsItsRealNameWithoutInodeNumbers`.
