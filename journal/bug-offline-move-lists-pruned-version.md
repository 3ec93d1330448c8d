# An offline move lists a pruned version

- **Found by** a model developer.
- **Symptom:** A follower moves a file while it is offline, and all holders prune it meanwhile. The file is then listed and unavailable.
- **Cause:** No holder can know of the move.
- **Fix:** None; the bug is open.
- **Attempt:** Waiting for every subscriber was rejected, because one lost laptop would block all prunes.
- **Test:** `TestOfflineMoveOfAPrunedVersionListsNoUnavailableFile`, an expected failure.
