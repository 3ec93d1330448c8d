# Sharing blocks between a folder and the packs

## Problem

A folder's footage took its space twice, also on XFS, where files can share blocks. The target was 1.05 times.

## Options

Blocks can be shared only at equal offsets within a block, so each option needs a filler record before a chunk. It costs 2 KiB on average. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Clone from the user's file into the pack | It saves the author one write. But the file can change between the hash and the clone, so the pack needs a read-back and a fallback. |
| Clone from the pack into the staged file | It saves the receiver one write, but gives the file that is played back a fragment for each chunk, and it does not help the author. |
| Rewrite the chunks later, aligned | It also covers existing folders, but writes everything a third time. |
| **Write as before, aligned, and then `FIDEDUPERANGE` into the pack** | One call serves the author, the receiver and compaction. The kernel compares the bytes under its own lock, so no failure or race can change a pack. The bytes are still written twice. |

A download does not know the offsets of its chunks. They are looked up in the stored nodes for each request, which reads at most one segment's nodes, and only on a file system that can share.
`FIEMAP` skips chunks that share already, so an edit of a large file compares only its new chunks.

## Measured

One clip of 512 MiB on an XFS loop device, once. The figures are multiples of its size. Release 0.2.0 takes 2.01.

| | Space | Written |
| --- | --- | --- |
| Copied into the folder | 1.00 | 2.00 |
| Received | 1.03 | 2.00 |
| A second file with the same bytes, received | 1.00 | 1.00 |

btrfs and bcachefs have the same call, and were not run. Footage that was stored before, or through an earlier release, is not aligned and stays twice.
