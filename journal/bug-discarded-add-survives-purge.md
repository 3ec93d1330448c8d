# A discarded add survives the purge of its renamed file

- **Found by** a model tester that read the code.
- **Symptom:** After two adds of one path, `conflicts --discard` and a rename, a purge keeps the discarded bytes and does not name them.
- **Cause:** The discarded file is another permanode, and keeps the old path. Its delete does not name the file that it conflicted with.
- **Fix:** None; the bug is open. A purge of the old path erases the bytes.
- **Failed attempt:** A purge also selected the files at former locations that were deleted while the purged file was there, by write times. Two model testers showed that it erased an unrelated deleted file once a directory had taken a deleted one's name. It was undone, because the old bug only keeps bytes. A fix needs a record of the resolution in the claims.
- **Tests:** `TestPurgeOfARenamedFileCoversTheAddThatItsConflictDiscarded`, an expected failure, and `TestPurgeOfARenamedFileSparesADeletedFileAtItsFormerPath`.
