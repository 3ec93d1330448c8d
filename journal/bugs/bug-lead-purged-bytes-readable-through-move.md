# Purged bytes were readable through a concurrent move

- **Found by** a model that read the code and the journal.
- **Symptom:** The check of `/v1/content` accepted the move's claim during the delay.
- **Cause:** It examined only claims that a list names.
- **Fix:** It also examines claims with a move or a merge.
- **Test:** `TestPurgedBytesAreNotReadableThroughAConcurrentMove`.
- **Cost:** Once a mesh has a purge, such a read decodes its claim.
