# The purge of a conflict copy selected only a deleted file with its name

- **Found by** a model tester of the operator's tools, as a lead.
- **Symptom:** The command succeeded, and the conflict copy stayed.
- **Cause:** `WalkFileHistories` looked for a conflict copy only if no file had the real name.
- **Fix:** It visits both.
- **Test:** `TestPurgeOfAConflictCopyIsNotDivertedByADeletedFileWithItsName`.
- **Cost:** None.
