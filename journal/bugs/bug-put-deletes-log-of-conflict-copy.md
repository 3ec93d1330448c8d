# `put` onto a database deleted the log of its conflict copy

- **Found by:** a model tester of [the same mistake in `mv`](bug-move-deletes-log-of-conflict-copy.md).
- **Symptom:** After `put backup.db film/takes.db`, the untouched conflict copy lacked the commits of its stored log. `rm` and `mv` of that log were not refused either, and `get` of the directory advised deleting it.
- **Cause:** `mv` and folders each had their own rule for conflict copies. `put` deletes the log from the client, which cannot see the pairing.
- **Fix:** `bundleview.ListPairedConflictCopies` is the one rule of `put`, `mv`, `rm`, the page and folders. `put` deletes with `sidecars=outdated`, which the peer refuses for the log of a conflict copy.
- **Cost:** One more lookup for the delete of a file with the suffix of a sidecar file.
- **Test:** `TestPutOntoADatabaseKeepsTheLogOfItsConflictCopy`.
