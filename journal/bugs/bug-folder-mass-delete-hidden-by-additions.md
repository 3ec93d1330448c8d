# Bug: folder-mass-delete-hidden-by-additions

**Found by.** A model tester of folders.

**Symptom.** `rsync --delete` from the wrong source deleted 150 of 150 files without a hold.

**Cause.** The new files counted as kept, and each lowered the count of deletes.

**Fix.** The guard also compares the deleted and the kept files among those that precede the series of changes.

**Tests.** `TestAdditionsDoNotHideAMassDelete`.

**Cost.** Replacing most files of a folder by others under new names needs `folder confirm`.
