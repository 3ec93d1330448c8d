# The base of a save in a folder, and lock files

## The problem

Two connected editors opened one Blender project and saved 5 s apart. Every folder ended with the second one's work, and `conflicts` was empty. The
base of a save was the version on the disk, which the second editor had never read. An [earlier note](bugs/bug-folder-stale-save-supersedes-incoming.md) had called that
unfixable, because a deliberate overwrite makes the same system calls. That is true. The choice is now to keep both versions in that case, which costs a conflict copy and loses nothing.

## What shows a read

Two facts are needed: whether a program had loaded the version that is being replaced, for any file of the folder, and whether one has read the new version before it saves.

| Option | Verdict |
| --- | --- |
| Read events on every watched directory | Each `grep -r` or playback floods the queue, and the result would need a commit. It shows nothing while the peer is stopped. Not built. |
| The access time alone | It is durable and free, but a save by rename takes it away with the inode. |
| A descriptor held on the installed inode | It keeps the access time, but also keeps a drive from being unmounted. Not built. |
| fanotify without privileges | It tells own events from others, but needs Linux 5.13 and file handles, which FUSE lacks. Not built. |
| The access time for all files, and one inotify watch on each file that has replaced a loaded one | Chosen |

- An installed file gets an access time just before its mtime, with a fixed fraction of a second. So "never read" needs no record, and `relatime` updates it at the first read.
- inotify does not name the process. The peer drops the events of a file while it has that file open itself, and then consults the access time for what it may have dropped.
- An event that leaves the access time alone came from `O_NOATIME`. Tracker and Recoll use that flag, so they are recognized without a list of names.
- Reads after the first write do not count, or a program that verifies its own save would hide it.
- No event tells a truncating open from a write in place, so bytes decide: a save that has each changed block of the unread version supersedes it.

Wrong guesses:

- Comparing single bytes let `save 011` pass for an edit of `save 010` from `save 000` (simulation seed 487). It now compares blocks of 512 bytes.
- A write in place leaves the access time alone, so a file that its editor had saved still looked unread. The second round of two stale editors then lost a save. A published edit now counts as loaded.

## Real programs

Two peers on ext4. The second device's program starts, the first device's save arrives, and then that program saves. Each case ran once.

| Second device | `relatime` | `noatime` |
| --- | --- | --- |
| Blender, connected and across a partition; LibreOffice | Conflict | Conflict |
| Emacs; `gio save`, as in gedit; vim, after its own warning | Merge | Merge |
| Blender, vim and Emacs after a reload; `sed -i`, `>>`, `mogrify`, SQLite, `git stash` | No conflict | No conflict |
| `ffmpeg -y` over a file that was never opened here | No conflict | **False conflict** |
| `ffmpeg -y`, after the new version was played | No conflict | No conflict |
| `ffmpeg -y`, after only the earlier version was played | Conflict, by the rule | Conflict |
| `git checkout -- FILE`, which reads nothing | **False conflict** | The same |
| A stale save after `ls`, `find`, `du`, `stat` or `git status` | Detected | Detected |
| A stale save after Tracker, Recoll or `rsync --open-noatime` | Detected | **Missed** |
| A stale save after `grep -r`, `file` or `rsync` | **Missed** | **Missed** |

The checkout writes the loaded bytes again, as `:wq` without a change does. At first such a save merged as "no change", which silently undid each revert. Letting it stand
would have let `:wq` remove the other's work. So it is added as a concurrent file, unless a conflict copy was renamed to its name.

## Not covered

- macOS and Windows could not be run. There an access time can show a read, but its absence proves nothing, so the save stands with a notice.
- Bundles. A rule for members would turn each blind write of `COMMIT_EDITMSG` or `FETCH_HEAD` into a conflict of the whole repository, and the programs with such bundles run on macOS.
- A file that is deleted and added again elsewhere keeps its loaded version only until the peer restarts.

## Lock files

Syncing them as files gave two editors the lock in ten of ten tries, and would leave one behind after a revocation. So they stay ignored. A program's
lock file takes the [lock](locks.md), and the other folders derive theirs from the register. A generated file is recognized by its bytes, so it needs no record.
Avid's format, 255 UTF-16LE code units, is that of the `binlock` project. Premiere's is not published. Neither program could be run.

A first version let `unlock` return before the folder had published the last save, which then became a conflict copy of the next holder's. Both commands now wait for the folder.

## A load during the install

Seed 121 of `locks` lost an edit at a load average of 250, after the checker had been tightened. The history showed a reload about when the next version was due. The folder judged
whether the replaced file had been read, and then replaced it with several system calls. A load between the two left an older version on record as the loaded one, or none.
The next save then superseded the editor's own conflict copy, or the incoming version. Two tests that load the file just before the exchange reproduced both.
That this was the seed's cause is inferred from its timing. The folder now watches the departing file until it is gone.

A second gap had the same effect. While the peer had the file open itself, it dropped the events, and looked at the access time by path when it closed. If a program loaded and saved
within that time, the path had another file, or the load seemed to follow the write. The log now judges each such event at once, through its own descriptor.
