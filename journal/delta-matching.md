# Matching for deltas: a block index instead of a zstd dictionary

**Problem.** Deltas were zstd frames with the previous version as their dictionary. That was chosen on generated XML. On other formats the encoder loses its position after a change:
its table holds short hashes of recent bytes, and it skips ahead in data that does not compress. A CSV edit exceeded the 256 KiB of the urgent path, and waited behind footage.

Bytes and milliseconds for evenly spread insertions of 10 digits, on a loaded machine:

| File | Insertions | zstd dictionary | Block index, then zstd |
| --- | --- | --- | --- |
| XML, 2 MB | 100 | 2,452; 7 | 956; 2 |
| XML, 2 MB | 10,000 | 180,476; 13 | 121,492; 27 |
| CSV, 2 MB | 3,000 | 394,428; 20 | 22,776; 10 |
| Source text, 5 MB | 3,000 | 385,893; 61 | 23,253; 10 |
| WAV, 2 MB | 100 | 979,050; 13 | 957; 6 |
| Random bytes, 5 MB | 2 | 2,621,607; 16 | 41; 1 |

zstd's better level, which the 5 MB rows used, was not enough either.

**Choice.** About 60 lines index 32 bytes at every 16th offset of the base, and extend each hit in both directions. In markup the first hits after a change are short ones in other
records, so a match may grow backwards over them, by at most 2 KiB. zstd then compresses the instructions and the new bytes. Common runs below 32 bytes are no longer found.
The decoder bounds the script by the target's size, and has a fuzz target of its own.
