# Tables of contents in packs

## Problem

A lost index was rebuilt by reading and hashing every pack, during which the peer serves nothing. At 150 MB/s that is 37 hours for 20 TB.
The target was to read 0.1% of the footage.

## Options

| Option | Verdict |
| --- | --- |
| Hop from header to header | One seek for each 2 MiB chunk, so about 22 hours for 10 million chunks at 8 ms. Not built. |
| A file beside each pack | Restores and copies can pair it with another state of the pack. Not built. |
| **A last record in the pack** | It travels with the bytes that it describes, and the record checksum already binds it to its pack and offset. |

Small packs get no table, because a rebuild needs their claims anyway.

## What a table must not bring back

Reading everything had also re-derived three facts that were only in the index.

- **Erased records.** A full disk or a purge with a bad sector erases records in place. The table is erased first. Since that write can fail on a full copy-on-write
  file system, a replay also distrusts any pack in which `SEEK_HOLE` finds a hole. Neither check is enough alone: exFAT has no holes, and a copy may fill them.
- **Known damage.** A quarantined record would count as present again. So any failed read erases the table too, and an open pack with one gets none.
- **Which of two records is intact.** A later listed record would replace an earlier good one, and compaction would then delete the good one. A pack that lists an indexed blob is read in full.

Damage that nothing has found yet is no longer found by a rebuild. It stays until a read, a verification or the scrub, as it does with an intact index.
Every free, and `offload`'s verdict, rests on a verification, which finds it. A count from the index does not. Verifying each listed pack before its first count was rejected: one `health` would then read
the whole archive, and the pool counts by records without asking.

The first design sealed only new packs, which would have left every existing archive at 37 hours. The scrub reads all records anyway, so it now seals the
intact packs of earlier runs. The table depends only on the records, so two copies of a pack stay equal.

## Measured

2 GiB in eight clips of random bytes, on ext4 in a 32-core virtual machine with a load average of 140 to 170, one run each. The bytes are `read_bytes` of `/proc/PID/io`
once `status` answers, after deleting `index/`. They include the small pack. The times are noisy.

| Store | Read | Share | Time |
| --- | --- | --- | --- |
| Written and rebuilt by 0.2.0 | 2,153 MB | 100% | 5.1 s |
| The same, upgraded | 2,153 MB | 100% | 4.6 s |
| The same, after `verify` | 1.46 MB | 0.068% | 0.2 s and 0.5 s |
| Written with tables | 1.57 MB | 0.073% | 0.7 s |

A table has about 39 bytes for each record, and costs one fsync for each pack. No rotational disk was measured. There a pack should cost about three seeks
(inode, header and table), which is an estimated hour for the 150,000 packs of 20 TB.

## Under faults

Four peers on loop devices ran random commands for 60 s, with kills, power cuts, full disks and deleted indexes. All 15 seeds passed. Five more added bit rot on one peer and corrupt indexes, and one
of them failed: a file that was listed as complete was unreadable while that peer was paused. Rot that no read has met does that with or without tables, but a rebuild used to find it.
That run kept no logs. A logged repetition failed otherwise: a rebuild found rot in a small pack, and one peer stayed offline for 90 s, which is unexplained. In it no damaged record came back
through a rebuild. Release 0.2.0 also fails that seed with rot and restarts alone, with a version that no peer has intact. Reading the code for it found one way: a local write that deduplicated against a damaged record replaced it and
left the table. That erases the table now.

## A mistake

The first version appended the trailer to the writer's own slice, and listing the table's record then overwrote it. Every table was invalid, every rebuild
fell back to reading, and all existing tests passed. Only the test that counts the bytes read failed. A fallback needs a test that it is not taken.
