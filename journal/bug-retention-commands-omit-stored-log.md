# `prune`, `copies`, `fetch`, `evict` and the page separated a database and its stored log

- **Found by:** model testers of stored logs, by reading.
- **Symptom:** A prune erased the deleted log of a version that it kept, whose restore then lacked commits. `copies` of a database counted devices that lacked its log, `fetch` left it unreadable offline,
  and `evict` left the log. The page's delete of both files failed for the log if that was listed first.
- **Cause:** Each of them selects by path.
- **Fix:** A prune spares the paired sidecar files of the versions that stay. `copies`, `fetch` and `evict` include the listed ones. The page deletes files with the name of a sidecar file last.
- **Cost:** A prune that selects a sidecar file reads the history of its database once for each of at most 256 versions. `evict` is two evictions, so the database can be gone when that of the log is refused.
- **Tests:** `TestPruneKeepsTheLogOfAVersionThatStays`, `TestCopiesEvictAndFetchOfADatabaseCoverItsStoredLog`, `TestSelectedDatabaseIsDeletedBeforeItsLog`.
