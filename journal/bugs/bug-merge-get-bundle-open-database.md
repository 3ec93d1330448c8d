# `get` of a bundle unlinked an open database

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** The program's later commits went to removed files.
- **Cause.** Locks were checked only in the new, empty staging directory.
- **Fix.** The locks of the previous directory are checked before and after it loses its name, which it then gets back.
- **Test.** `TestBundleWithAnOpenDatabaseIsNotReplaced`.
