# The record limit made a directory safe to erase

- **Found by** a model tester who followed the leads of others.
- **Symptom:** The 201st upload deleted the record of a changed card, and its directory got the verdict of the other card in it.
- **Cause:** A path needed only its remaining records to be safe.
- **Fix:** An expired record leaves a tombstone, and an unreadable one counts as a tombstone everywhere. A path is safe only if records cover each of its files.
- **Rejected:** Coverage alone. A card whose files were all deleted leaves no uncovered file.
- **Test:** `TestExpiredRecordLeavesATombstone`, `TestUnreadableRecordKeepsEveryPathUnsafeUntilItIsDeleted`.
- **Cost:** One small file for each expired upload, until it is dismissed.
