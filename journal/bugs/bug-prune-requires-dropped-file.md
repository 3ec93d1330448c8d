# A prune made a follower fetch files that it had dropped

- **Found by** a model tester of the operator's tools.
- **Symptom:** After a drop, a new subscription and a prune, `verify` called a file missing that the follower had once written, and the follower downloaded it.
- **Cause:** `inheritHolds` turned authorship, which fetches nothing after a drop, into a recorded hold, which does. It was a regression of that fix.
- **Fix:** Only a version that the device stores or fetches passes its hold on.
- **Test:** `TestPruneRequiresNoFileThatAFollowerWroteBeforeADrop`.
