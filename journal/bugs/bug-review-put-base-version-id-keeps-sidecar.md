# `put --base VERSION_ID` left the outdated log of a database

- **Found by** a model tester of the fixes to commands.
- **Symptom:** `get` of the directory then failed.
- **Cause:** The base was compared only with the claim of the listed version.
- **Fix:** It is compared with the version id too, and the sidecar file is read and deleted by its version id.
- **Test:** `TestPutOnAVersionIDDeletesTheLogOfThatVersion`.
- **Cost:** None.
