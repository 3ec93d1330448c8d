# An undelete omitted conflict copies that a folder had deleted

- **Found by** a model tester of merges.
- **Symptom:** Only the primary version returned.
- **Cause:** The folder deletes the copy first, which is a resolution.
- **Fix:** The undelete includes what the folder's claims of the same delete discarded.
- **Test:** `TestUndeleteCoversConflictCopiesThatAFolderDeletedFirst`.
