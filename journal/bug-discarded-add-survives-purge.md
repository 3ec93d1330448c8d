# A discarded add survived the purge of its renamed file

- **Found by** a model tester that read the code.
- **Symptom:** After two adds of one path, `conflicts --discard` and a rename, a purge kept the discarded bytes and did not name them.
- **Cause:** The discarded file is another permanode, and keeps the old path.
- **Fix:** A purge also selects the files at former locations that were deleted while the purged file was there.
- **Limit:** That is judged by write times. With a wrong clock the preview can list a file that was deleted at that path just before or after.
- **Test:** `TestPurgeOfARenamedFileCoversTheAddThatItsConflictDiscarded`.
