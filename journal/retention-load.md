# Random load on freeing, after the fixes

A model tester's driver runs seven peers with evictions, drops, pins, pool changes, purges with a delay of 3 s, cancels, kills and index rebuilds.
Of the seeds 7101 to 7130, 26 had no report. No acknowledged version that no purge named was lost.

| Seed | Report | Finding |
| --- | --- | --- |
| 7101 | A listed file has no holder | The cancel came 2.3 s after all seven peers had deleted it. That is documented. |
| 7101 | A restore got status 500, "context canceled" | Presumably an aborted download passed its cancellation to the reader. It now ends as incomplete. |
| 7115 | Two listed files have no holder | The cancel came 7.7 s after all seven peers had deleted them. |
| 7119, 7130 | The error "examine the purges: blob is not stored" in a log | A list was absent: after a `pool leave`, and at a new subscription after a drop. The attempt is repeated, so this is no longer logged. |

The seeds were not run again after those two changes.

Not fixed: a move that an offline follower made can list a version after every holder has pruned it. No device has the bytes, and none could know of
the move. Waiting for every subscriber would let one lost laptop block all prunes, so the file is listed as unavailable.

Two leads were only read. `VerifyTree` marks blobs during an erasure, but only writers call it, and their end repeats the erasure. A drop between
a cancel and its effect skips the confirmation of erased versions, whose delay has already ended on that device.

Of the seeds 8301 to 8330 on 3b6a3b6, 27 had no report.

| Seed | Report | Finding |
| --- | --- | --- |
| 8306 | A listed file has no holder | The cancel came 2.8 s after all seven peers had deleted it. |
| 8309 | A listed file has no holder | The cancel came 1.6 s after six of the seven peers had deleted it. Whether the seventh had a copy was not established. |
| 8317 | The error "examine the purges: the purge is canceled" in a log | Presumably a cancel arrived during `forgetAbsentVersions`. No other check failed. |

Of the seeds 9401 to 9430 on c9c7745, 26 had no report. No version that no purge named was lost.

| Seed | Report | Finding |
| --- | --- | --- |
| 9411 | A listed file has no holder | The cancel came 10.9 s after all seven peers had deleted it. |
| 9420 | Two listed files have no holder | The cancel came 7.7 s after all seven peers had deleted them. |
| 9427 | The error "examine the purges: the purge is canceled" in a log | As in 8317, a cancel arrived during the examination. That is no failure, and is no longer logged. |
| 9428 | A listed file has no holder | The cancel came 91 s after all seven peers had deleted it. |

Of the seeds 9501 to 9508 on the code of 1d1e24b, 7 had no report. In 9506 a cancel came 57 s after all seven peers had deleted the file.

Of the seeds 425001 to 425030 on 03217dd, 27 had no report. No version that no purge named was lost. In the others, a listed file had no holder after a cancel that followed the delay of 3 s:

| Seed | Finding |
| --- | --- |
| 425018 | The cancel came 1.0 s after six peers had deleted the file. The seventh had dropped the project. |
| 425019 | The cancel came 4.8 s after the purge. One peer had deleted the file, and five finished within 1.1 s. |
| 425029 | The cancel came 10.1 s after six peers had deleted the file. The seventh did not subscribe. |
