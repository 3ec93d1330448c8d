# Commands applied a stored log to another database, or omitted it

- **Found by** a model tester of the fix for commands on one file.
- **Symptom.** After `mv backup.db log.db` a read applied the old log to the backup. A `restore` of the directory, or its move to another project, paired an outdated log again.
  `get` silently omitted a log whose pairing is unknown. A pinned database could not be read offline.
- **Cause.** A move left the log listed, any common claim counted as a pairing, and a pin covered one file.
- **Fix.** A move onto a database deletes its sidecar files, in a second claim. Only the claim that first stored a sidecar file pairs it. A read beside a log of unknown
  pairing is refused. `pin` and `unpin` cover the sidecar files.
  `PUT /v1/files` and the page leave an outdated log listed, because an upload may store the new log first. A move of its directory to another project is
  therefore refused until it is deleted, since the history stays behind.
- **Cost.** One more lookup for a read of a file whose size is a multiple of 512, and one more walk of a directory that moves to another project.
- **Tests.** `TestMoveOntoADatabaseDeletesItsStoredLog`, `TestRestoreOfADirectoryPairsNoOutdatedLog`, `TestReadOfADatabaseBesideAnUnpairedLogIsRefused`,
  `TestPinOfADatabaseCoversItsStoredLog`, and `TestMoveToAnotherProjectPairsNoOutdatedLog`.

A model tester of this fix found three gaps:

| Symptom | Fix | Test |
| --- | --- | --- |
| A move onto a database left a log of unknown pairing, which then paired with the backup. | It deletes every sidecar file of the replaced database, as `put` does. | `TestBackupThatReplacesADatabaseNeverGetsItsLog` |
| The undo of that move omitted the log, because the mtime of the backup fitted it better. | A version whose author deleted the log after it is neither a rival nor its database. | The same |
| A prune removed the version whose claim paired a restored database. | The pairing also reads pruned versions. | `TestPruneKeepsARestoredDatabasePairedWithItsLog` |
