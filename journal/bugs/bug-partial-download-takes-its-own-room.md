# A host never resumed a clip that fits its disk

- **Found by** a model tester of recorded requests.
- **Symptom:** After a kill at 45 of 70 MB, with 100 MiB free at the start, the pool was "too full".
- **Cause:** The stored part lowered the room, and a reservation needed the whole size.
- **Fix:** A host also measures a stuck tree whose root it stores, and reserves what it lacks.
- **Cost:** One lookup for each stuck tree. Cached files that the host could free still count against its room.
- **Test:** `TestHostResumesADownloadWhoseRestFitsItsDisk`.
