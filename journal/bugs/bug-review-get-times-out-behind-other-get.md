# `get` on a follower timed out behind another `get`

- **Found by** a model tester of the fixes to commands.
- **Symptom:** It exited with code 4 after 30 s, although a connected keeper had the file.
- **Cause:** Only bytes of the request's own trees counted as progress, and earlier downloads occupied the link.
- **Fix:** Content that arrives ahead of a download counts too. After a stall, it counts only while a connected device holds the tree.
- **On the way:** The first attempt missed the sample in which a download leaves the queue.
- **Test:** `TestQueuedDownloadsHaveProgressWhileTheirHolderSendsOthers`.
- **Cost:** A read of an unavailable file starts its timeout only once it has a download slot.
