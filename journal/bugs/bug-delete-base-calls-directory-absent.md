# `rm -r --base` called a listed directory absent

- **Found by** a model tester of clients.
- **Symptom:** Exit code 3, and "does not exist".
- **Cause:** A base selects only files, and `deletePath` reported that it had found none.
- **Fix:** The error is a conflict that names the directory.
- **Test:** `TestDeleteOfADirectoryWithABaseIsAConflict`.
