# An upgrade replaced a newer database with a stale one

- Found by: a model tester of the operator's tools.
- Symptom: An idle device published its old database, which took the name.
- Cause: The record had the bytes of the file, and a read now gives the image with the log applied.
- Fix: An image that equals a version with one of its stored sidecar files counts as that version, also in a recovery.
- Test: `TestIdleDatabaseWithItsStoredLogDoesNotReplaceANewerOne`.
- Costs and attempts: Up to four images are compared, and only for a version that has stored sidecar files. Rewriting the stat signature at the
  migration was rejected, because the checkpoint before an install changes it again.
