# Where the time of a repair goes

## Problem

T25 took 1.28 to 1.47 times what the holders' uplinks need with 8 hosts, and 1.58 to 1.80 times with 40. The goal is 1.25.
Six changes were tried and none was kept, so T25 is still missed.

## Method

A temporary build logged each reservation, request and completion, and each uplink's byte counter every 250 ms. It had a switch for each change;
"unchanged" is that build with all switches off. After the first series, the pool was filled at an MTU of 60,000 to save time. Every repair ran at 1,500.
The placement differs in each run, and with it the limit: 12 to 24 s with 8 hosts, and 7 to 14 s with 40.

## The bottleneck is the division of the uploads

These are runs of the unchanged build on 8-core VMs. A third run with 40 hosts is described in the next section.

| | 8 hosts, 4 runs | 40 hosts, 2 runs |
| --- | --- | --- |
| Repair | 24.1 to 28.7 s | 19.5, 13.5 s |
| First reservation; first chunk request | 0.09 s; 0.13 s at most | 0.09 s; 0.14 s at most |
| Last reservation | 1.3 to 4.4 s | 2.5, 2.2 s |
| Use of all uplinks from 2 to 6 s | 98 to 100% | 49 to 71% |
| Time for the last 10% of the bytes | 4.3 to 6.2 s | 7.0, 5.0 s |
| Bytes on the busiest uplink, as time at its full rate | 23.2 to 27.8 s | 18.1, 12.2 s |
| The same with the optimal split | 18.9 to 20.5 s | 10.2, 6.9 s |
| From the last copy until `health` is healthy | 0.1 to 0.4 s | 0.6, 0.4 s |
| Bytes on all uplinks per lost byte (the limit assumes 1.036) | 1.08 to 1.10 | 1.17, 1.14 |

The busiest uplink is idle for only 0.4 to 1.4 s, but carries 1.2 to 1.4 times the optimal load with 8 hosts and 1.8 times with 40.
Each receiver requests from both holders as fast as they deliver, so a holder with much work left also sends chunks that the other one could have sent later.
The uplink bytes include the benchmark's edits, their pool copies and its `health` polling.

## The pacer can limit a holder to a tenth of its uplink

The third run with 40 hosts took 30.9 s, or 3.59 times the limit. The pacer of the holder that sent most at the end measured 20 to 53 ms of queue delay, and kept its rate at
7 to 16% of the uplink for 26 s. An uplink that is so little used has no such queue, so the delay arose elsewhere. CPU contention on the VM and
queues on the return path are the candidates; neither was confirmed. With two benchmarks on one VM, the last holder often ran at 20 to 55% for about 12 s.
Those runs had no log of the pacer. None of the five runs with 40 hosts and no pacing had such a period.

## Attempts

Each figure is one run's ratio to the limit. The two columns on the right had more CPU contention, so compare figures only within a column.

| Change | 8 hosts, 2 runs at once | 40 hosts, alone | 8 hosts, 6 at once | 40 hosts, 2 at once |
| --- | --- | --- | --- | --- |
| Unchanged | 1.26, 1.27, 1.33, 1.41 | 1.92, 1.96, 3.59 | 1.35, 1.41, 1.44, 1.45, 1.57 | 2.19, 2.49 |
| 1. Reserve and request the largest file first | | 1.73 | 1.29, 1.46, 1.76 | 2.82 |
| 2. Allow 64 large downloads instead of 12 | | | 1.36, 1.36, 1.44 | |
| 3. Hedge no request before 15 s | | | 1.29 | 2.39 |
| 4. Fix the request window at 256 KiB | | | 1.37 | 2.07 |
| 5. With 2, request first the file whose other holder has the longest backlog | | | 1.32, 1.44, 1.46, 1.74 | 2.19 |
| 6. Disable pacing, as a diagnosis | 1.24, 1.31, 1.37, 1.38 | 1.67, 1.80, 1.86 | | |
| 1, 2 and 3 | | | 1.46 | |
| 1 and 6 | | 1.55, 1.61 | | |

No change gains clearly with 8 hosts. Largest first may gain about 10% with 40 hosts, but that rests on three runs, the run under contention was worse, and
small files would stay short for longer. Change 5 uses only one receiver's backlog, which is a small part of a holder's.

Next to try: every host has all holding records, so each could compute the same optimal split and request from each holder only its share.

## Checks with real processes on loopback

The project had 30 files of 1 MB and one script before any host joined. Each case ran once, and `copies --verify` counted the hosts' copies of the 30 files.

| Case | Result |
| --- | --- |
| Three hosts of 15 MB, joining together or 3 s apart | `health` exits with code 4 and says that the pool is too full. Every file has one or two copies. |
| Three hosts of 25 MB | The same message. 17 files have two copies and 13 have three. |
| Three hosts of 40 MB then join | Healthy within 2 s, with three copies of every file. |
| Three hosts of two members | `health` says "on hosts of too few members" and exits with code 0, as documented. `status` does not mention it. A host of a third member copies every file, and the message ends. |
| Two offline edits of the script merge | The result has verified copies on hosts of three members. A host reads it with all three keepers stopped. |
