# Large incoming changes, and repeated reads of large files

## A delete of 700,000 files

A folder applied it while its user saved notes elsewhere. 149 of 534 notes took over 90 s, at 1.9 GB. The first removed directory loaded a node for each
descendant in one step, and the garbage collector then took 80% of the time.

The permanodes of large claims, and the children of directories, now wait in a backlog until fewer than 8,192 nodes are queued. A deferred directory holds back its
descendants, and a local change or a small claim below it observes it at once. The backlog is no part of the scan, so local moves and deletes are still reviewed.
Stopping the scan instead was rejected: each wait for a complete scan would then have lasted as long as the delete.

The runs were on tmpfs, with up to ten notes a second, on a machine with a load average of 150 to 2,800. Their times are upper bounds.

| Build | Receiving the 700,000 files | Notes during the delete: median, p99, maximum | Peak RSS |
| --- | --- | --- | --- |
| Only removals deferred, with cgo | Not finished after 10 minutes, at 1.4 GB | | |
| New directories and arrived content deferred too, with cgo | 3.5 minutes | 0.2 s, 0.58 s, 1.3 s | 1,333 MiB |
| Also the two fixes below, without cgo (three runs) | 3 minutes | 0.2 to 0.3 s, 0.64 to 1.4 s, 1 to 3 s | 595 to 604 MiB, of which 405 to 409 anonymous |

In the second run the live Go heap was 144 MB. 68 MB of that were the emptied maps of directories, which are now dropped. 383 MB of the RSS were the mapped state file,
which is now released once a second. Most of the rest was outside Go's heap, presumably Pebble's cache in malloc arenas.

The delete took 183 s in the second run and 200 s in one of the last three; the other two were stopped unfinished after 270 s. The goal of 512 MiB is missed: the heap grows to
its soft limit of 420 MiB, and one step's lookups map about 150 MB of the state file. With 50,000 files from folder to folder, the receiver used 17.6 to 20.2 s of CPU time with the backlog and 18.1 to 23.2 s without (three runs each).

Nodes that wait for content are still unbounded, and so is one directory.

## Reads of large files

Bytes that the peer read and wrote, in multiples of the files' size, from `/proc/PID/io`:

| Change | Before | After |
| --- | --- | --- |
| `chmod -R` of four clips of 64 MiB | 2.31 read, 0.28 written | 1.00, 0 |
| A rename of each | 2.38, 0.31 | 1.00, 0 |
| `cp -al` | 4.69, 0.60 | 3.31, 0.28 |
| 20 writes of 4 KiB into 256 MiB, 3 s apart: the author's reads; a receiver's writes | 37.8; 13.1 | 8.3; 4.2 |

Storing a file that the store has reads each chunk back. A file with its recorded size and mtime is therefore only hashed first. The new name of a hard link is still stored.

One bulk worker for a rotational disk follows an earlier measurement of 18 s against 3.0 s with simulated seeks. It was not measured again, and virtio disks are exempt because they all claim to rotate.

## Files that stay open

A rewrite in place that stalled for 5 s was published half-written. Nothing tells it from a finished update, so the delay only moves the boundary. It is now that of a file
which has grown, 10 minutes: a late version is reported as waiting, and a torn one is not reported at all. Asking the page cache whether the writer has called `fsync` could shorten it; that was not tried.

## The delete again, with the mapping released every 20 ms

On tmpfs, with a load average of 500 to 800. In 270 s of the delete, 529 notes took a median of 0.5 s and at most 1 s, and the folder's peer peaked at 511 MiB. In 900 s, 1,494 notes took 0.6 s and at most 3 s,
at 520 MiB, and the delete had not ended. A third run did not receive the files within its 500 s, at 518 MiB. Samples never had over 410 MiB of anonymous memory and 43 of mapped files.
So the peaks are brief, and probably come from a release that waited for a core. The goal of 512 MiB is missed by 2%, and was not measured on an idle machine.
