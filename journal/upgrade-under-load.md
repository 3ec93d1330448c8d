# Upgrading a mesh in use from 0.2.0

The fixtures in `internal/tools/compatibility` upgrade devices that are at rest. This check upgraded them while every device was being written.

## Method

Eight processes of `8402b36`, in one network namespace and on tmpfs: four keepers, three of them with a folder, three hosts, and a follower with a folder. A purge was pending.
Each device made about six changes a second: new files of up to 700 kB, overwrites, moves and deletes, through its folder or the API. The folders also got commits to a git repository and rows
in a SQLite database with a log, and the other devices all overwrote one shared file.

The devices were upgraded in random order, 2 to 5 s apart. 40% were killed instead of stopped, and 30% were killed once more within 0.4 s of the first start of the new program.
Requests that failed during a restart left their paths out of the comparison. That was 12 to 68 requests in a run.

Afterwards every store and folder had to have exactly the acknowledged files, about 580, and each commit and row. Every acknowledged version of the shared file had to be readable, and no other file could have a conflict copy.
`health` and `verify` had to pass, the purge had to be listed, no log could have an error, and a lock had to refuse a second device.

## Results

| Build | Seeds | Passed | Convergence after the last write |
| --- | --- | --- | --- |
| `f9325908` | 1 to 20 | 20 | 1 to 8 s, and 12 to 24 s in three runs at a load average of 500 |
| `f696006e` | 21 to 26 | 6 | 1 to 5 s |

The README's commands also ran on a clean clone of `28ba4fe1`, with two devices in network namespaces and `serve` in place of the service.
