# 100,000 small files, and one small edit, from folder to folder

## Problem

100,000 files of 12 KiB took 22 to 27 s, against 18 to 22 s in 0.2.0 and a goal of 11 s. One small edit took 71 ms, for a goal of 30.

## Where the time went

Both peers shared five reserved cores of a busy 32-core AMD EPYC virtual machine, with the data on tmpfs. Temporary timers enclosed the phases of a step. The figures are single runs, whose CPU time varies by 15% with the other cores' load.

- The author listed all 100,000 files within the first steps. Its live heap of 220 to 295 MB was near the soft limit, so the collector ran every 0.25 s and took 17 of its 44 CPU s.
- Both ends observed each file twice in the index: the author for its own mark and for the event of its claim, and the receiver for the claim and for the arrival of the content.
- 12 KiB is a valid size of a SQLite database, so the receiver made seven lookups of absent sidecar files and one read of the header for each file.
- The record that precedes an install has no inode yet. It was indexed by size and mtime, and that key was deleted a moment later: two random pages of the state file for each file.
- Each engine is one goroutine, and it waited while its workers read or staged a round's files: 6.7 s on the author and 6.9 s on the receiver.

## Changes

| | Seconds | CPU s, author / receiver | Author's peak RSS, MiB |
| --- | --- | --- | --- |
| Before | 26.2, 26.8 | 43 / 46 | 470 |
| New directories are listed as the queue has room; one observation for each file; one listing in place of the sidecar lookups; no identity key before the install | 19.2 | 26 / 39 | 284 |
| Also reads and staging in batches of jobs, beside the rounds | 17.6 | 27 / 40 | 287 |

The four changes of the second row were timed together. By the phase timers and profiles, the deferred listing saved about 12 CPU s of the author's collector; the single observation 3.1 s of the author's engine and 3.5 s of the receiver's;
the listing 2.3 s of the receiver's events and 3.1 s of its installs; and the identity key about 1 s. Those timers come from runs of 31.6 and 19.2 s, so they overstate each saving by up to a sixth.

The batches take 5 s off each engine, but on five cores the engine then waits for a core. Only new files use them: an edit would wait behind the batches, and staged replacements could take gigabytes beside the files that they replace.
A listing is never deferred while a delete or a move waits for the end of the scan.

## An edit beside the import

A file of 4 KiB was overwritten 0.1 s after each arrival, on the same five cores. The question was whether starting a job counts as an operation of a round, which it makes longer.

| | Edit p50 / p90 / maximum, ms | Import, s |
| --- | --- | --- |
| Before | 170 / 282 / 341 | 25.5 |
| **It counts** | 141 / 255 / 286, 130 / 274 / 369 | 15.6, 16.4 |
| It does not count | 112 / 200 / 307, 112 / 188 / 263 | 18.8, 17.8 |

Both are faster for the edit than before, and the second would also slow an import without edits.

## What stands in the way of 11 s

The receiver's engine still needs about 12 s by itself: 3.7 s to observe the remote tree, 3.0 s for two commits of the state, 2.5 s for renames, which the kernel serializes in one directory, and 2.1 s to plan. Both peers need 66 CPU s, or 8.3 s of eight cores.
One idea is left, worth about 1.5 s: observe a new directory by one listing, not by a lookup for each file. A flat directory of 100,000 files would then be one long step, so it needs a listing of a range of names.

## Deferred permanode keys

On eight reserved cores the transfer took 13.4 and 12.9 s, against 17.8 s for 0.2.0. Timers showed the receiver's engine busy throughout: 28% observing, 23% committing its state, 20% planning and 17% renaming. The author's was busy for 78% of that time.

The state's index of permanodes cost one random page for each file. The newest 8,192 keys now stay in memory, and are written together.

| One run each; the host withheld 43% of the CPU time | Commits: author; receiver | The transfer |
| --- | --- | --- |
| Before | 7.0 s; 8.6 s | 39.9 s |
| After | 3.7 s; 5.7 s | 37.4 s |

Without that loss of CPU time, one run took 13.0 s, which is no gain. That build also had half an hour of other changes. Both peers need 60 CPU s, or 7.5 s of eight cores, and the engines' profiles are flat.

## One edit

62 of the 71 ms passed before the claim: 50 for the file to settle, and twice 5 in which the session gathers events, also after a timer. The delay lets a save in several steps finish, so it was not lowered for all files.
A rewrite in steps begins with a shorter file, a series of appends changes it repeatedly, and a temporary or backup file has a new name. One change of a closed, recorded file that keeps about its size is none of those, and waits 15 ms.
The session now gathers only local events. The median of 40 edits fell from 70.7 to 24.8 ms; the two changes were not timed apart.

The cost: a program that patches a file in place through several opens, 15 to 50 ms apart, now gets a version after the first of them.

## Tests

The simulation's histories with a short queue use the batches and the deferred listings. Of 4,500 seeds one failed (816): on exFAT, a directory that was renamed during an install was published as a new one, with a copy of the installed file.
Nothing was lost, and that install used no batch. The build before passed 3,000 seeds with that one, but the shorter delay changes each history's timing, and a race of an install and a move is among the simulation's open bugs.

The cause was that a directory without an inode number is recognized by more than half of its recorded files. The installed file matched neither its record, which described the replaced version, nor, after rounding, its exact mtime.
So one of two files matched. A record in doubt now also matches the version that was being installed. Seeds 1 to 3,500, and 1 to 2,500 with the short queue, pass.
