# A half-empty host refused an append

- **Found by** a model that read the code and the journal.
- **Symptom:** `health` called the pool too full.
- **Cause:** A reservation needed the whole size of the version.
- **Fix:** A holder of another version fetches the nodes of a stuck tree, and reserves what it lacks.
- **Test:** `TestHostTakesAVersionWhoseNewChunksFit`.
- **Cost:** The nodes of a tree that does not fit stay cached.
