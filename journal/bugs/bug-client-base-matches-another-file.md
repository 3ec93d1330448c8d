# A stale base matched another file

- **Found by** a model tester of clients.
- **Symptom:** After two renames, a move, delete or put with an old `base` acted on the other file of one tree put.
- **Cause:** A claim alone identified a version, but one claim writes many files.
- **Fix:** An entry has `version`, the hash of claim and permanode. A bare claim is refused where another of its files has had the path, also through a renamed directory.
- **On the way:** Changing an entry's `claim` was rejected, because `/v1/content`, `copies` and events need the real claim.
- **Test:** `TestAmbiguousClaimSelectsNoFile`.
- **Cost:** A bare claim of a moved or deleted file reads that claim and the locations of its files. `history` does so for each version.
