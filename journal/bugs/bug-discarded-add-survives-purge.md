# A discarded add survives the purge of its renamed file

- **Found by** a model tester that read the code.
- **Symptom:** After two adds of one path, `conflicts --discard` and a rename, a purge keeps the discarded bytes and does not name them.
- **Cause:** The discarded file is another permanode, and keeps the old path. Its delete does not name the file that it conflicted with.
- **Fix:** `purge --list` names the old path as not covered, by the rule of the failed attempt, where a wrong guess erases nothing. The bytes stay until that path is purged. The list reads the location history of each purged file.
- **Failed attempt:** A purge also selected the files at former locations that were deleted while the purged file was there, by write times. Two model testers showed that it erased an unrelated deleted file once a directory had taken a deleted one's name. It was undone, because the old bug only keeps bytes. A fix needs a record of the resolution in the claims.
- **Tests:** `TestPurgeOfARenamedFileCoversTheAddThatItsConflictDiscarded`, which requires the name and expects the erasure to fail, and `TestPurgeOfARenamedFileSparesADeletedFileAtItsFormerPath`.
