# Writing more than the disk holds

## Problem

A follower kept everything that it had written until someone ran `evict`. In a trial from the manual, old renders filled a
laptop's disk, and an import from a nearly full disk made no progress however often it was repeated.

## One way to free

Eviction, dropping a project and the cache each had their own copy of "set the intent, confirm, record, free". They now pass
their differences to `freeConfirmed`, so the new callers could not get the order wrong.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| How is an own write given up? | The action *demote* makes it an ordinary cached version. | An eviction is sticky: a later `keep` or pin would not fetch the file again. |
| How many copies must others confirm? | As for `evict`, or more if `put --copies` asked for that. The request is recorded. | One, as for the cache, would undercut a promise that the user was given. |
| When does a write fail? | When confirmations have stalled, or too few devices are reachable. | A fixed timeout fails a large file on a slow link, and delays the error offline. |
| Who frees? | The waiting write or read runs a pass itself. | With only the periodic pass, each file waited up to 1 s. |

## What went wrong

- An import decided that it had room from the store's size, without the bytes of its uncommitted batch. Those cannot be freed
  until they have a claim, so it waited for itself. It now commits the batch when space is short.
- Reads on a full follower waited for the periodic pass. Reading five times the disk back through the drive took 26 s, and 5 s
  once reads made their own room (a loaded machine, one run each).

`small_disk_linux_test.go` writes and reads back five times a follower's disk, and imports such a tree through kills.

- `check` and a repeated `put --evict` counted index entries, so copies that had rotted let a user erase the original. Both now have the copies hashed.
  An import that freed files early therefore makes the keepers read those twice.

## Pins and the download queue

A follower submitted each pinned tree again every second, in case the queue had dropped it. The queue now reports the end of a download, and only a
drop causes a new walk of the pins. A scan of the missing trees, as a keeper has, was rejected: a follower's list has every file of the project.

## Next steps

- A single file must fit on the disk. Freeing confirmed subtrees of an unfinished write would lift that.
