# A half-copied database was published

- **Found by** a model tester of the clients.
- **Symptom.** A stalled `cp` replaced the valid database in every folder.
- **Cause.** A file with the header was read although it had a writer, as if each writer were SQLite.
- **Fix.** With a writer, a file that lacks the last page which its header counts is not read. If that page has only zeros and SQLite holds no lock, the rule
  for ordinary files applies.
- **Test.** `TestDatabaseIsNotPublishedWhileItIsBeingCopied`.
