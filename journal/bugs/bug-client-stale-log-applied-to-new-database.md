# `get` wrote an old stored log beside a newer database

- **Found by** a model tester of the clients.
- **Symptom.** SQLite mixed the two.
- **Cause.** Only `put FILE` and folders deleted stored logs, and `get` wrote all.
- **Fix.** The read of a tree uses the rule of folders, and names a log that may belong to another version. An edit of a bundle removes the log of a member that
  it replaces. Deleting in the peer on each write was rejected, because an upload may store the log first.
- **Test.** `TestGetDoesNotWriteTheStoredLogOfAnotherVersion`, `TestReplacedDatabaseOfABundleLosesItsStoredLog`.
