# `put` of a database deleted an unrelated file called `NAME-journal`

- **Found by** a model tester of the clients.
- **Symptom.** An offline follower deleted a diary everywhere.
- **Cause.** A header that could not be read counted as blank.
- **Fix.** The file stays, with a notice.
- **Test.** `TestPutKeepsAFileNamedLikeAJournalWhoseContentIsUnavailable`.
