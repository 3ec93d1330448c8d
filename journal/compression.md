# Compressing blobs once

**Problem.** Text, XML, audio and plain frames took their full size on every disk and home uplink. T16 asks for 1.2x of
`zstd -3` on the same chunks, and at most 3% more CPU time for footage.

All figures are from a 32-core virtual machine that others kept at a load of 170 to 350, so wall times are noisy. "Before" is the parent commit.

## Choices

- **One format for packs and replies.** The author compresses, and everyone else verifies and passes the same bytes on. A receiver keeps
  only the compressed bytes, so a flood of highly compressible claims does not expand in its queue.
- **In the store's commit, after deduplication.** The hashing pipeline would have compressed chunks that are already stored, and
  would have missed the blobs that a delta produces. The cost is that a lane waits for up to eight encoders.
- **A sample instead of an attempt.** An attempt on audio takes 3.4 ms a megabyte, most of what a whole put and upload cost (4.5 ms).
  A byte histogram alone would skip gradients and repeated rows, so four short strings are also sought in the 32 KiB before them.
- **Entropy coding of blocks without matches** is switched on, for audio and noisy frames.

## Sizes

The files were cut at the default chunk size, and each chunk was also given to `zstd -3 --no-check`.

| Data | Plain MB | Stored MB | Against `zstd -3` | Chunks compressed | CPU ms a MB |
| --- | --- | --- | --- | --- | --- |
| A tar of Go's `net`, `go` and `runtime` sources | 24.4 | 5.94 | 1.01 | 12 of 12 | 6.1 |
| 938 single Go source files | 7.25 | 2.52 | 1.08 | 766 of 938 | 9.0 |
| XML of Debian's `iso-codes` and `shared-mime-info` | 3.42 | 0.44 | 1.01 | 2 of 2 | 6.5 |
| CSV of `ieee-data` | 4.34 | 1.40 | 1.01 | 4 of 4 | 7.9 |
| WAV of `alsa-utils` and `sound-icons` | 1.92 | 1.49 | 1.01 | 37 of 41 | 6.9 |
| 8-bit PPM frames | 59.2 | 40.3 | 1.04 | 19 of 26 | 6.3 |
| 10-bit DPX frames | 41.5 | 36.1 | 1.04 | 13 of 20 | 4.4 |
| 16-bit TIFF frames | 62.3 | 59.6 | 1.04 | 12 of 31 | 2.4 |
| JPEG | 31.7 | 31.7 | 1.01 | 0 of 25 | 0.06 |
| ProRes 422 HQ | 104.3 | 104.3 | 1.00 | 0 of 49 | 0.04 |
| H.264 | 7.82 | 7.82 | 1.00 | 0 of 3 | 0.03 |

The frames and clips were made with `ffmpeg` from the pictures of `mate-backgrounds`; they are not camera originals.

## Costs

Two peers on loopback, old and new alternately. CPU seconds are the author's plus the keeper's.

| Work | Before | After |
| --- | --- | --- |
| 500 MB of random bytes, CPU s | 3.76, 4.76, 3.72, 3.26 | 5.12, 3.75, 3.46, 3.30 |
| 91 MB of text and frames, CPU s | 1.03, 1.46, 1.29 | 2.23, 3.01, 2.70 |
| The same, MB sent; seconds until replicated | 91.5; 0.52-0.80 | 48.2; 0.87-1.01 |
| 938 source files, MB sent; seconds | 7.37; 0.30-0.35 | 2.63; 0.35-0.38 |
| A 12 KiB text save, author's CPU ms | 1.95, 1.90, 2.07, 1.55 | 2.22, 2.23, 3.07, 2.00 |
| Anonymous memory of author and keeper, MB, 280 s after the last save (one run, with `sync.Pool`) | 7.7, 8.1 | 8.2, 7.7 |

The runs on footage cannot resolve 3%. The sample takes 0.04 ms a megabyte at each end, which is about 1% of their 7 ms.
On loopback compressible data got slower. The extra 0.3 s is what the saved 43 MB take at about 1 Gbit/s; at 20 Mbit/s they take 17 s.
A small text save costs about 0.3 ms more CPU time, which [the shared fsync](shared-fsync.md) repays for a put but not in a synced folder.

**A wrong guess.** That 0.3 ms was five times the benchmark's figure, and `sync.Pool` was the suspect, since it holds an encoder for
each processor. A stack of coders left the author's time within the noise (2.0-3.1 ms against 2.2-2.9). It stays because it drops unused coders
after 5 to 10 s. The rest was not profiled. The author also decompresses twice, to read the record back and to send it.

## Ranges

For a 500 MB file on a follower, a 4 KiB `Range` and a `HEAD` each fetched all 247 blobs, in 1.8 and 1.4 s. The range now fetches
one chunk and two nodes (1.7 MB, 43 ms), and `HEAD` nothing. A range of the whole file took 2.4, 2.0 and 1.6 s, against 2.6, 2.7 and 3.3 s,
because it is sent while it arrives. A read-ahead outlives its request by a second: otherwise a reader that finds its range already
stored would cancel the fetch of the next tree node.
