# Ordinary offline changes were held as a restore

- **Found by:** a model tester of the fixes to folders.
- **Symptom:** A folder was held after a directory was replaced by an older, unrelated one, after the end of a rule gave a bundle an older member, and after `cp -p` into a bundle.
- **Cause:** The signs of a restore looked only at mtimes and sizes.
- **Fix:** A directory with only names that it has never had is no backup. Nor is a bundle without any new ctime.
- **Test:** `TestDirectoryThatIsReplacedByAnUnrelatedOlderOneIsPublished`, `TestOlderMemberWhoseRuleEndsIsNoRestoredBackup`.
- **Open:** `cp -p` over a member is still held (`TestOfflineCopyOfAnOlderFileIntoABundleIsPublished`, an expected failure). It leaves the same disk as the restore of a
  state that was never published, and publishing that would revert the bundle everywhere. `cp -a NEW OLD` after a rename equals a restore likewise.
  In full: a backup holds a bundle whose member had unpublished bytes B with mtime T. `rsync -a --inplace` of it, and `cp -p` of a file with B and T, make the same
  system calls. The first must not be published and the second must, so only a question is right for both.
