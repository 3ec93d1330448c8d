# A tree with `previous=true` did not label old versions

- **Found by** a model tester of clients.
- **Symptom:** The stream had an earlier version of a file, with the size of the current one in its header.
- **Cause:** The label was written only with `partial=true`.
- **Fix:** It is always written, and the size is that of the versions that are sent.
- **Test:** `TestTreeLabelsAndMeasuresPreviousVersions`.
- **Cost:** GNU tar may warn about the unknown record.
