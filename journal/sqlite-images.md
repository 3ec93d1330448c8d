# Storing a SQLite database as one image

## Problem

A database and its `-wal` file were two files with separate conflicts. One device's log arrived beside another's database (D11), and a device that only
read a database checkpointed the log and published the result (D12).

## Options

| Option | Verdict |
| --- | --- |
| A bundle of the database and its sidecar files | A reader's checkpoint changes both files and so makes a version. Every command would need a file that is also a directory. |
| SQLite's backup API | It needs SQLite in the peer, and takes a shared lock. In rollback mode a program without a busy timeout then fails to commit. |
| The image: the file with the committed log applied, or the hot journal rolled back | Chosen. It is a plain file to the store, and a checkpoint does not change it. |

The image is read without locks and validated afterwards. SQLite writes a page to the database file only after the journal has its old bytes or the log its
new ones. So the image is consistent if the file's size and mtime, and the sidecar's header, are the same after the read as before the sidecar was scanned.
Commits to the log during the read do not matter.

An mtime can hide a write within the same clock tick. I first meant to wait until the file was older than a tick, but a program that commits every few
milliseconds would then never be read. A recently changed file is read twice instead, and the two images must be equal.

Replacing a database that a killed program left with a log has no safe order: without the log the old file looks like a local edit, and with it the new file is
corrupt. The log is therefore first merged in place under SQLite's own lock, which no crash can make change the image.

## How it was checked

For 11 settings of `sqlite3` 3.40, killed in a transaction that had spilled to disk, the image equals byte for byte the file that `sqlite3` recovers.

Two real peers with folders ran `sqlite3` in WAL and rollback mode, a database inside a bundle, and `git commit`, `gc` and `status` on both sides for 50 to 60 s, while peers
were killed and paused and 40% of the writing connections were killed in a transaction. In 8 runs with about 2,000 database commits and 82 kills of a peer, each of the 468
databases and repositories at the end passed `integrity_check` or `git fsck`. Every database that was read had a state that one member had committed, no commit was
lost, and neither program reported an error. The last 4 runs also checked that every repository ended at a commit that a member had made, and that no commit was missing from all of them.
