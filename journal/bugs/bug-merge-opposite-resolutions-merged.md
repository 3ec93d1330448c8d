# Bug: merge-opposite-resolutions-merged

**Found by.** A model tester of merges.

**Symptom.** Opposite resolutions of a document merged, and one kept version vanished.

**Cause.** A rename of the copy over the real name was published as a delete of the copy and then an edit.

**Fix.** A save with the bytes of a recorded conflict copy is published as `conflicts --keep` is, before the delete.

**Tests.** `TestOppositeResolutionsOfADocumentAreNotMerged`.
