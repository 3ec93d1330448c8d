# `get` on a follower never ended while other content arrived

- **Found by** a model tester of clients.
- **Symptom:** With one holder offline and a pinned directory in use, it ran for good and wrote nothing.
- **Cause:** The command repeated its request while the device's count of received blobs changed.
- **Fix:** The peer waits until none of the request's own content has arrived for 30 s, and the command asks once.
- **Test:** `TestReadsOfUnavailableFilesEndWhileOtherContentArrives`.
- **Cost:** A read through the API without `wait` can now take longer than 30 s, while its content arrives.
