# `prune`, `copies`, `fetch`, `evict` and the page separated a database and its stored log

- **Found by:** model testers of stored logs, by reading.
- **Symptom:** A prune erased the deleted log of a version that it kept, whose restore then lacked commits. `copies` of a database counted devices that lacked its log, `fetch` left it unreadable offline,
  and `evict` left the log. The page's delete of both files failed for the log if that was listed first.
- **Cause:** Each of them selects by path.
- **Fix:** A prune spares the paired sidecar files of the versions that stay. `copies`, `fetch` and `evict` include the listed ones. The page deletes files with the name of a sidecar file last.
- **Cost:** A prune that selects a sidecar file reads the history of its database once for each of at most 256 versions. It also reads the locations of all entries once, as does a purge of a database with a log.
- **Tests:** `TestPruneKeepsTheLogOfAVersionThatStays`, `TestCopiesEvictAndFetchOfADatabaseCoverItsStoredLog`, `TestSelectedDatabaseIsDeletedBeforeItsLog`.

A model tester of this fix found two gaps:

| Symptom | Fix | Test |
| --- | --- | --- |
| A prune and a purge missed the log under a former name of the database. | They follow moves. A purge takes only the paired versions of a log file that two databases have used. | `TestPruneAndPurgeFindTheLogOfARenamedDatabase` |
| `evict` said "nothing was removed" for the log after it had evicted the database. | One eviction covers both. | `TestRefusedEvictionOfALogKeepsItsDatabase` |
