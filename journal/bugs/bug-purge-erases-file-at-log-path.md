# The purge of a database erased other content at the path of its log

- **Found by:** a model tester that reviewed [the fix that introduced it](bug-purge-of-database-leaves-its-log.md). No release has it.
- **Symptom:** `purge takes.db` also erased a listed text file that had replaced `takes.db-wal`, a text file that the log had replaced,
  and the listed log of another database at the former name of a renamed one.
- **Cause:** One paired version selected all versions of its file.
- **Fix:** Besides the paired versions, the purge selects only those that have the header of a sidecar file on this device, and are unlisted or empty.
- **Cost:** A listed log that nothing pairs, and a past one whose content is not on this device, stay. `purge --list` names a file with any remaining version as not covered.
- **Test:** `TestPurgeOfADatabaseSparesOtherContentAtThePathOfItsLog`.
