# A rename of an offloaded database in a folder dropped the commits of its stored log

- **Found by** a model tester of the clients.
- **Symptom.** A new folder and `get` lacked the commits, while the old folders had them and were `synced`.
- **Cause.** The disk has the image of two stored files, but the folder published only the move of the database.
- **Fix.** The folder first publishes the image at the old path, which deletes the stored log, and then the move. The record keeps the old location in between,
  so a crash there leaves an ordinary unpublished move.
- **Test.** `TestRenameOrMetadataChangeKeepsTheCommitsOfAStoredLog`.
- **Cost.** One read of the database and one more version.
