# Bug: client2-persist-journal-of-ignored-database-published

**Found by.** A model tester of clients.

**Symptom.** After an ignored database with `journal_mode=PERSIST` was deleted or renamed, its journal, which has former pages, reached every member.

**Cause.** A commit zeroes the header, and only a file with a full header followed an absent database.

**Fix.** A blank header suffices if the database's path is ignored, also in a bundle. Such a journal of an absent database that is not ignored stays an ordinary file, because zeros do not prove that SQLite wrote it.

**Tests.** `TestClearedJournalOfAnAbsentIgnoredDatabaseStaysLocal`.
