# `restore` omitted a log that was replaced before its database

- **Found by:** a model tester of stored logs. The rows below come from the seeded test of this fix.
- **Symptom:** After two uploads that each stored the log first, `restore` and a read of the first version lacked the commits of its log, with exit code 0.
- **Cause:** The only candidates were the log that was listed when the database was replaced, and that of its own claim. `restore` also left an empty or unrelated log in place of the right one.
- **Fix:** `findReplacedLog` selects the last paired log in the history, unless that was deleted, which means that the database is whole without it. Journals are not searched, because replacing one can be its commit.
- **Cost:** One more lookup for each read or exported file whose size is a multiple of 512. In 600 random histories, 102 of 21,422 reads are refused.
- **Tests:** `TestRestoreReturnsALogThatWasReplacedBeforeItsDatabase`, `TestBackupNeverTakesTheLogOfAConflictCopy`, `TestReadOfADatabaseThatIsOlderThanItsPredecessorOmitsNoLog`, and
  `TestRandomHistoriesKeepEachDatabaseWithItsLog`. Of its histories 94 of 400 failed before the fix, and none of 600 after it.

| Related symptom | Fix |
| --- | --- |
| An upload replaced the log of a conflict copy, which then lacked its commits. | Its read is refused, and names the `restore` that brings the log back. Applying an unlisted log to a listed file would spread any wrong pairing. |
| `get` of a directory wrote a needed log under its conflict name, which SQLite does not read. | It names that log as a failure. |
| A renamed database got the log of the next database with its former name. | A log at a former name counts only if it was stored before the move. |
| A rename took along the versions that showed a log to be outdated, which then paired with an earlier file of that name. | That move is refused until the log is deleted. |
| A backup whose mtime fitted took the log that was kept for a conflict copy. | Of the versions that a device stores after a log, only the first can be its database. |
| A database that was older than the version it replaced was read without its log. | The read is refused. |

A model tester found a regression of the first row: a longer log from a second device made `get` of the directory fail, and the advised `restore` dropped its commits. A replaced log is no longer
reported while a log that belongs to no listed version is beside the database. Test: `TestGetOfADirectoryWritesALogThatAnotherDeviceExtended`.
It also found that an upload of the truncated log made the whole database unreadable. The refusal now needs another version after the log, and ends when the database is stored
again without it. Test: `TestDatabaseThatWasStoredWithoutItsFormerLogIsRead`.

Three cases stay open. The last two are the failures among 60 random histories on two real peers with folders:

- **No fix is possible from the claims** if a database and its log are stored by separate requests, and the next upload is a database whose mtime lies between theirs. That may be a backup, or the
  second file of an upload that began with the log. The claims are equal, and a log names no state of its database. A refusal would hit the ordinary upload. `put` and `mv` delete the log, and so tell the two apart,
  unless the peer is killed before that delete. Test: `TestUploadedBackupDoesNotGetTheLogOfItsPredecessor`.
- A folder applies only listed logs, so a conflict copy whose log was replaced lacks those commits in a folder that receives it afterwards. Test: `TestFolderGetsTheReplacedLogOfADatabase`.
- If one device renames a database while another uploads a new version with its log, the log stays listed under the former name, and reads lack its commits. No fix was built: the next database
  of that name may have stored that log. Test: `TestUploadThatIsConcurrentWithARenameKeepsItsLog`.
