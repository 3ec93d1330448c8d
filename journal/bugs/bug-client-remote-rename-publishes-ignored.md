# Bug: client-remote-rename-publishes-ignored

**Found by.** A model tester of clients.

**Symptom.** Another member's rename of a directory published the ignored files in it.

**Cause.** The folder moved them to a path that an anchored rule does not match.

**Fix.** Before the rename, each such entry gets an ignored record with its former path, and a notice (engine/moved_ignored.go). The rename of a bundle with such a member waits.

**Alternatives and limits.** To hold every such rename needs no record, but would block all members who have a cache there.

**Tests.** `TestIgnoredEntryStaysLocalWhenAnotherDeviceMovesItsDirectory`.

**Cost.** With anchored rules, an incoming rename walks its directory once more.
