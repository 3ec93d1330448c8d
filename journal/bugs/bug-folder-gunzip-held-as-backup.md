# `gunzip` while the peer was stopped was held as a restored backup

- Found by: a model tester of clients, as a lead.
- Symptom: After `gzip log` had been synced, `gunzip log.gz` on a stopped peer held all offline changes.
- Cause: `gunzip` keeps the mtime, so the result is an earlier version with its own mtime.
- Fix: A new file is no sign of a restore if it has replaced a missing one that has its mtime, another size, and one extension more or less.
  The other signs still apply, such as the mtime of the directory.
- Test: `TestCompressionThatBringsBackAnEarlierFileIsNoRestoredBackup`.
