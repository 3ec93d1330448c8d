# `open` through the mount read a replaced version once

- **Found by** a model tester of clients.
- **Symptom:** It happened on a path that had been a directory in between.
- **Cause:** The retry of a stale `open` found a directory, so the next stale `open` was taken for that retry.
- **Fix:** The kernel caches no names of files, and the lookup for an expected retry asks the peer. An `open` that is accepted as a retry is therefore current.
- **Test:** `TestOpenIsCurrentAfterARetryThatFoundADirectory`.
- **Cost:** None.
