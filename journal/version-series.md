# Storing a series of versions

## Problem

In T29, each of 300 keepers stores 300 versions of a 300 kB table that differ from their base in one row. Each arrives as a delta of about 200 bytes, and cost 14 ms:
63% to compress the rebuilt version, and most of the rest to read, decompress and hash the base, and to encode the same delta again for the neighbors.

The limit for a keeper that stores each version by itself is one hash (0.2 ms), one copy, and one write of 110 kB with its fsync: about 1 ms, or 3 s of 32 cores for 90,000 versions.

## Options

| Option | Verdict |
| --- | --- |
| Store the delta, with a reference to its base | No. A purge, an eviction, the scrub and a bad sector would all have to follow chains of blobs. |
| Put off versions that a merge is about to replace | No. It delays the copies of 300 edits, and the work remains. |
| zstd's fastest level | Half the time for this table, little for source code or XML, and 8 to 11% more space for every chunk |
| **Several zstd frames for a version, of which it compresses only the changed ones** | Chosen. Every record stays independent, and a decoder reads it like any other. |

Frames lose the matches between them. With eight frames, against one:

| Size of the payload | 300 kB | 2 MB |
| --- | --- | --- |
| The CSV table | 0.99 | 1.00 |
| Go source code | 1.23 | |
| XML files of a Debian system | 1.80 | 1.01 |

So only a version whose base took part in another delta within 5 s gets frames, and only if those of the base take at most 1.2 times its stored size. Source code and XML of 300 kB thus gain nothing here.
They do gain from the other two changes: the last base stays in memory, and a received delta is served again as it came.

## Results

`BenchmarkCompressVersion`: 1.39 ms for a whole version, and 0.25 ms in a series.

With 60 peers on a machine with a load average of 190, one run each, the frames and the served deltas took T29 from 13.7 to 6.4 s, and the CPU time of the whole benchmark from 81 to 43 s.
Reading the base was then 19% of a keeper's time, which the third change removes.
