# `restore --at` kept a version that was not primary then

- **Found by** a model tester of recorded requests.
- **Symptom:** An older offline edit stayed, with exit code 0.
- **Cause:** A shortcut took a file's only head if it was older than the time, and overlooked versions deleted since.
- **Fix:** The shortcut is gone.
- **Test:** `TestRestoreToATimeSelectsAVersionThatWasDeletedLater`.
- **Cost:** The restore of a directory reads each file's history.
