# An offline move lists a pruned version

- **Found by** a model developer.
- **Symptom:** A follower moves a file while it is offline, and all holders prune it meanwhile. The file is then listed and unavailable.
- **Cause:** No holder can know of the move.
- **Fix:** None; the bug is open.
- **Attempt:** Waiting for every subscriber was rejected, because one lost laptop would block all prunes.
- **No fix exists:** To the holders, a follower that moved the file offline and one that is lost for good look the same. The first needs the bytes kept without a bound, and the second needs them freed. Hiding the file afterwards would drop the move without a report.
- **Test:** `TestOfflineMoveOfAPrunedVersionListsNoUnavailableFile`, an expected failure.
