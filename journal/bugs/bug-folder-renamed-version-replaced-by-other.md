# Bug: folder-renamed-version-replaced-by-other

**Found by.** A model tester of folders.

**Symptom.** A renamed side of a conflict got the other side's bytes.

**Cause.** The move took the present primary once the recorded version was no longer listed.

**Fix.** It is published as a new file with the recorded bytes and tags, and removes only what the disk had.

**Tests.** `TestChangesHaveOneOutcomeWhetherThePeerWasOfflineOrStopped`.

**Cost.** The file is read once.
