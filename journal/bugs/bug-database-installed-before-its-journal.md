# A folder kept a database without its stored journal or log

- **Found by** a model tester of the clients.
- **Symptom.** If the content of an offloaded database arrived before that of its sidecar file, a running folder kept half a transaction, or lacked commits, while it was `synced`.
- **Cause.** A file counted as the sidecar file only once its header had arrived. The later repair required that it was newer than the database, which a hot journal never is.
- **Fix.** A paired file whose header has not arrived counts as the sidecar file, so the install waits. The staging checks both headers again, and writes ordinary files as they are.
  The record has the root of the applied sidecar file, so one whose claim arrives later causes another install, whatever its mtime.
- **Cost.** An optional field of 32 bytes in the record. A database that an earlier build wrote with its own mtime is written once more.
- **Test.** `TestLateLogWithTheModTimeOfItsDatabaseIsAppliedOnce`. The order of the content was tested only with real processes and 20 databases.
