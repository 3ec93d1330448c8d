# Writing a batch of files before fsyncing any

## Problem

Between two folders, 20,000 small files took 1.3 to 1.5 times as long as with 60c0230, and 2 GiB 1.1 to 1.3 times. I took CPU profiles and
execution traces of both peers and both programs, on 8-core VMs with ext4 without a journal. No other file system was measured.

## Small files

The number of fsyncs was not the cause. For 2,000 files, `strace -c` of the whole benchmark counted 4,640 against 4,317, but 309,000 system calls
against 194,000, with 64,000 stats against 27,000. A file of 4 KiB may be a database, so both sides look for its sidecar files.

In a run of 5.65 s, the receiver's engine waited 2.6 s for staged files, whose workers spent 52 of their 55 s of system calls in fsync.
The sender's engine computed for 2.5 s against 1.1 s, of which 0.38 s was sidecar lookups in the scan and 0.14 s a path lookup that only directories need.

| Attempt | Runs | Median | 60c0230 | Ratio | Kept |
| --- | --- | --- | --- | --- | --- |
| Before | 4 | 5.70 s | 3.54 s | 1.61 | |
| 1. A scan trusts its listing about sidecar names, and workers take tasks from a counter † | 4 | 5.39 s | 3.82 s | 1.41 | Yes |
| 2. And 256 files are written, with their writeback started, before the first fsync † | 4 | 3.82 s | 3.82 s | 1.00 | Yes |
| 3. And a timer slack of 50 instead of 500 µs † | 4 | 3.34 s | 3.82 s | 0.87 | No |
| 4. Attempt 2, and no path lookup for a published file | 6 | 3.37 s | 4.02 s | 0.84 | Yes |
| The same on another VM | 4 | 4.82 s | 5.95 s | 0.81 | |

† With memory touched before each run, as described below. The step from 2 to 4 is larger than the lookup explains, so part of it is noise or that difference.

The idea of attempt 2 is that new files share directory and inode table blocks, which each fsync wrote and the next create dirtied again. I did not count block writes.
Each file still gets its own fsync before its rename. It stays open until then, because a reopened file can miss a writeback error, so a batch
has four files for each worker and shrinks with the descriptor limit. `syncfs` would wait for unrelated footage, and was not tried.
The simulation has one worker and forms no batches. TestBatchSyncsEachWrittenFileAfterAllWrites checks the fsyncs of one, with a write that fails.

Edits beside the import did not suffer: in four runs of `folder-edits-busy` their p99 was 307-346 ms against 386-543 ms before, and their p50 160 against 155 ms.

A shorter timer slack probably lets the Go runtime hand on the processor of a blocked fsync sooner. The longer one saves CPU time in every peer
([wake-up-cost.md](wake-up-cost.md)), so it stays.

## The large file

I found no regression and changed nothing. The slow runs spend seconds of CPU time inside `pwrite` and `pread`, in either program and on either peer:
5.7 s in the pack writes of one sender, which took 1.1 s in another run. That fits a VM whose host supplies memory pages on first use. A temporary change of
the benchmark that touched and freed 8 GiB just before the transfer removed most of the spread.

| | Runs | Format 2 | 60c0230 | Ratio |
| --- | --- | --- | --- | --- |
| Before the changes above | 4 | 6.0-7.5 s | 6.2-10.0 s | 1.04 |
| The same with touched memory | 4 | 4.1-4.5 s | 4.3-5.3 s | 0.98 |
| After them | 6 | 7.2-14.3 s | 6.7-17.4 s | 0.96 |

In one round with touched memory, the two peers used 14.8 s of CPU time against 14.9 s. For 205 MiB there were 167 fsyncs against 125, and 56,000 system calls against 57,000.
