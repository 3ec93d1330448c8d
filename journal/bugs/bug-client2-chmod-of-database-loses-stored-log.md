# `chmod +x` of an offloaded database in a folder dropped the commits of its stored log

- **Found by** a model tester of the clients.
- **Symptom.** A new folder and `get` lacked the commits, while the old folders had them and were `synced`.
- **Cause.** The new version had the recorded root, which is that of the database without its log, and its publication deleted the log.
- **Fix.** A change of the metadata of such a database reads it first. A publication uses the root that was read (`Facts.StoredRoot`).
- **Test.** `TestRenameOrMetadataChangeKeepsTheCommitsOfAStoredLog`.
- **Cost.** One read of the database.
