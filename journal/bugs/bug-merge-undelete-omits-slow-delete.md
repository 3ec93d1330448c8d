# An undelete returned only the end of a slow `rm -r`

- **Found by** a model tester of merges.
- **Symptom:** 2 of 10 files returned, with exit code 0.
- **Cause:** A folder publishes a long delete with several write times.
- **Fix:** A folder's deletes below the directory that are at most 20 s apart are one command. `restore` counts the entries that it leaves deleted.
- **On the way:** One write time for a burst was rejected: it would not help deletes that are already stored.
- **Test:** `TestUndeleteCoversASlowDeleteInAFolder`.
- **Cost:** A file that was deleted in that folder just before the directory returns too.
