# `wait` missed a claim that a neighbor already had

- **Found by** a model tester that read the code.
- **Symptom.** A file that was saved before the call was absent after it.
- **Cause.** `SyncProject` accepted an exchange that the remote had begun earlier, because its start here was the time of receipt.
- **Fix.** It counts only an exchange that this side starts.
- **Test.** `TestSyncProjectDoesNotCountAnExchangeThatTheRemoteBeganBeforeTheCall`.
- **Cost.** Sometimes one more round trip.
