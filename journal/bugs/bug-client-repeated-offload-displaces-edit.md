# A repeated `offload` displaced another member's edit

- **Found by** a model tester of clients.
- **Symptom:** Each stored file got a new version, which made a concurrent edit a conflict copy. A conflict copy on the card ended its conflict.
- **Cause:** Uploads wrote a version of unchanged bytes to survive a concurrent delete.
- **Fix:** They confirm an unchanged version, [as a save of their own](bug-review-repeated-offload-lost-to-earlier-purge.md). The verdict accepts a conflict copy that was declared under its name.
- **Test:** `TestStoredFilesAndConflictCopiesGetNoNewVersion`.
- **Cost:** None.
