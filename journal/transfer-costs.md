# Memory of stalled transfers, large files in folders, and waiting files (T17, T18, T23)

These targets had no benchmark. Its first run on idle 8-core VMs met seven rows and missed these.

## Stalled transfers: 2,122 MiB for downloads, 5,964 MiB for uploads

A download held four chunks, and an upload also the chunker's 18 MB. Making further transfers wait for a budget would let 200 stalled clients stop all folders. So a stream beyond the
budget holds only 512 KiB while it waits for its client, and takes its buffers for short steps that wait only for the disk. A download then reads each chunk about four times. An upload
fills a temporary file, and cuts the chunks whose ends are determined, which gives the same tree. The first version still peaked at 785 MiB, because each writer's unfinished store request kept a segment.

One pool for local streams, requests and replies was rejected without a run: stalled clients would stop replication. The three have fixed parts.

## A 2 GB file

| | Read | Written |
| --- | --- | --- |
| 1 MB appended every 3 s for 45 s | 90 GB | 30 GB |
| With a longer settle delay for a grown file | 6.1 GB | 2.1 GB |

A version costs three reads: the file, the stored chunks that it repeats, and the receiver's store. Reading only the appended bytes was rejected, since nothing proves that the rest is unchanged.
A file that has grown for ten minutes is published at its next ordinary pause, so a recording is not held back for hours.

For one changed byte, the receiver clones its old file and compares all blocks with the new version. On XFS both peers then write 6 MB instead of 2 GB, and read 8 GB instead of 6. Trusting the chunk lists would save a read, but would
make the result depend on the old file's stamp. macOS's `clonefile` also copies flags and permissions, and could not be tried, so only Linux clones.

## 50,000 waiting files: 15% of a core

The folder was idle, as designed. The follower's pin requested 4,096 absent files again every second, which evicted the stalled downloads, which watched again on every link. With
5,000 files that took 9% of each uplink. Now it requests them when its sources change, and stalled downloads without any offer share one retry round. The first version fed itself: each
request started a search, whose new links counted as new sources.

**The goal of 0.1% is still missed,** at 0.46 to 0.49%, after a first pass through all files that takes about 22 s of CPU time. The limit is the 0.05% of an idle peer. In a profile of two minutes, the
runtime's periodic garbage collection took 46%, and the check for a full disk 22%, because it scanned all downloads. Removing that scan gave 0.47% (one run). The rest needs a folder that does not keep
50,000 waiting nodes in memory.

A folder beyond the watch limit used 2.5% of a core with pauses of 50 times its scan, and 1.0 to 2.1% with 70 times.
