# An upgrade replaced a newer library with a stale one

- Found by: a model tester of the operator's tools.
- Symptom: An idle device published its old library if that had a SQLite sidecar file.
- Cause: The records of format 1 include sidecar files, and a bundle does not, so the two never compared equal.
- Fix: A directory is unchanged if each member has its recorded value and there is no other member, however it reads as a bundle.
- Test: `TestIdleDatabaseWithItsStoredLogDoesNotReplaceANewerOne`.
