# `restore` of a database with a stored log corrupted it in every folder

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** SQLite reported a malformed image.
- **Cause.** A log was paired with any older database of its author.
- **Fix.** It is not paired if another version in the history of the path fits it better.
- **Test.** `TestOlderVersionOfADatabaseDoesNotGetTheLogOfANewerOne`.
