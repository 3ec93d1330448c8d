# `purge` did not list an equal file inside a bundle

- **Found by** a model tester of the archive.
- **Symptom:** The footage stayed readable unnoticed.
- **Cause:** Only whole trees were compared.
- **Fix:** The members of stored manifests are compared, on both sides.
- **Test:** `TestPurgeListsEqualMembersOfBundles`.
- **Cost:** A purge reads all stored manifests.
