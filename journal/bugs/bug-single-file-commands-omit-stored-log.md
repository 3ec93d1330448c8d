# Commands on one file separated an offloaded database and its log

- **Found by** a model tester of the clients.
- **Symptom.** `get`, `cat`, `GET /v1/files` and the page's download gave the database without the commits of its stored log, with exit code 0. After `mv` of it,
  or `rm` of the log, new folders lacked commits that old ones had. `put m.db-wal` after `put m.db` stored a log that corrupts the image if a checkpoint came between.
- **Cause.** Only folders, `restore` and the read of a directory knew that two stored files can be one database.
- **Fix.** `bundleview.OpenImage` finds the paired log or journal, also of a past version or in a bundle, and opens the image from the store. If that has pages of a sidecar file,
  the CLI and the page read it, and a plain `GET` is refused, because the image has neither the entry's ref nor its size. `mv` of either file and `rm` of the log are refused.
  A tar of selected files gets the log. `put` refuses the sidecar file of a present database.
- **Rejected.** Moving both files in one command: a move onto a file or to another project gives new claims, by which they may no longer pair. Storing the image first:
  `mv` would then change bytes that an upload's verdict covers. Deleting the log with its database: `rm m.db m.db-wal` would fail, and the log alone harms nothing,
  except a database that is moved to that name, which is refused.
- **Limit.** The check of `mv` and `rm` precedes their lock, so a log that arrives in that instant is treated like one that arrives just afterwards.
- **Cost.** Two lookups for a read of a file whose size is a multiple of 512. A follower fetches both files before it moves one.
- **Tests.** `cli/stored_database_test.go` and `api/database_test.go`.
