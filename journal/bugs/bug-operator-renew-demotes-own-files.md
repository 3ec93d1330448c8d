# `device renew` turned a follower's own files into cache

- **Found by** a model tester of the operator's tools.
- **Symptom:** They were freed below `min_copies`, and hosts did not take them.
- **Cause:** A version counted as written here only if its author was the present key.
- **Fix:** The stored versions of the old key are recorded as required before the key is replaced.
- **On the way:** Remembering the old key would make a clone hold what its original writes later.
- **Test:** `TestWrittenFilesStayRequiredUnderANewDeviceKey`.
- **Cost:** A renewal reads all claims.
