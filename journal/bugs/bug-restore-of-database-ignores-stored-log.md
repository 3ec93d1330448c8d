# `restore` separated a database and its stored log

- **Found by** a model tester of the clients.
- **Symptom.** After `rm` and `restore`, a rename and `restore`, or the `restore` of a directory that a folder had deleted, the database lacked commits or had half a transaction.
  After a second `restore`, each `get` of the directory failed.
- **Cause.** The pairing compared the restoring claims. Only the restore of a single file looked for a log, only among deleted files, and only beside the present path.
- **Fix.** `GetPairing` follows both files to the claims that first stored their bytes. Each restore ends with one pass over the restored databases, which brings back the sidecar file
  from any former location, and deletes that of the replaced version. It deletes only if both headers have arrived.
  A conflict copy in a folder gets its stored log too, and a save of the other side leaves that listed. While it is, `get` of the directory names it and exits 1.
- **Cost.** A few lookups for each restored file whose size is a multiple of 512.
- **Test.** `TestEachRestoreOfADatabaseGivesItsFormerState`, `TestRestoreOfADirectoryThatAFolderDeletedBringsBackItsStoredLog`, `TestConflictCopyOfADatabaseHasTheCommitsOfItsStoredLog`.
