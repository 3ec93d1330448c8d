# `purge --list` omitted a late concurrent save

- **Found by** a model tester of the archive.
- **Symptom:** It arrived after the local deletion.
- **Cause:** A finished purge listed only files with purged bytes, and no deleted ones.
- **Fix:** It lists every file at the path, or named by the purge, that has an unpurged version.
- **Test:** `TestListNamesConcurrentSavesThatArriveAfterTheDeletion`.
- **Cost:** Files that are saved at the path later stay in the list.
