# An empty leftover journal let half of a transaction be published

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** A version had uncommitted rows of a connection in the mode MEMORY.
- **Cause.** The existence of a journal counted as proof that the writer uses it.
- **Fix.** Under an exclusive lock the journal must not be older than the database. The cost is that a connection with `locking_mode=EXCLUSIVE` is not read
  after a `VACUUM` until its next commit, because SQLite truncates the file last.
- **Test.** `TestJournalOfAnEarlierConnectionDoesNotPermitARead`.
