# The inputs and checks of each benchmark

These are the methods behind the recorded figures. [The manual](../docs/benchmarks.md) says how to run them.

## Methods

| Target | Timed or counted | Checked |
| --- | --- | --- |
| T1, T2, T12, T13 | The [report](../docs/cluster-report.md) of `shoot-week`, `mass-kill`, `three-way` and `hot-folder` at 1,000 peers. The seed is the round. Convergence is the later of claims and content. | By the history checker |
| T3 | Four runs of `shoot-week`: from 6,000 chunks/s, doubling until the p99 reaches 1 s, then bisecting. The result is the achieved rate of the fastest run that passed, or 0. | By the history checker |
| T4 | `one-project` and `one-project-busy` at 50 peers. Syncthing has 50 devices with up to 8 neighbors each, and gets 2 edits/s and no other load. | By the history checker; every copy's SHA-256 |
| T5, T6 | From the start of `pmesh put` until the second peer has everything durable, or until `put` returns on a single peer. CPU time is the sum over the command and the peers. | SHA-256 of every file, read from the last peer or restored by restic |
| T7 | All bytes that the sender sent for the second version. pmesh's include TLS overhead and Syncthing's do not. | SHA-256 of both versions |
| T8, T9 | `chunk-growth`: two peers grow to 1 and 10 million 64-byte chunks, or in `chunk-growth-70m` to 70 million, put through the API and replicated. At each size: ingest rates, `compare` with known differences, the first read after SIGKILL during ingest, and peak RSS. `claim-growth`: the same for 0.1, 1 and 10 million signed claims, which are written into the stopped peers. Each figure is measured three times a round, so use `--runs 1`. | Counts of differences; `verify --against` on both peers; SHA-256 of sampled files |
| T10 | From resuming a paused peer until it has all claims and their content. 300 devices signed the claims, with random timestamps, and they arrive in random order. Two readers repeat a stat and a 100-entry page; the table has the greater p99. Another peer gets the first and the last 1,000 claims separately, and both times include connecting and reconciling. | The claim fingerprint, and every entry against a from-scratch fold |
| T11 | From starting the process until it has served the 100 changed files. | SHA-256 of all 50,000 files |
| T15 | From the end of a save in one synced folder until each of 12 other folders has the file. Every process has its own network namespace, an uplink of 20 Mbit/s with a 50 ms buffer, a 40 ms round trip, and CUBIC. Every 1.5 s the sender saves either a new 100 kB file or a 10-byte insertion in a 5 MB XML file, 80 times. The backlog is 1,000 files of 1 to 100 MB, 3.7 GB in all, or 10,000 frames of 200 kB. `home-text` and `home-media` save other kinds of files, every 4 s. `--scale 0.1` keeps the 12 receivers, with a tenth of the backlog and 20 saves. It needs Linux, `ip`, `tc`, `nft` and root. | SHA-256 of every copy of each save |
| T16 | All bytes that the sender sent, as the mean of ten insertions of 10 bytes in a 2.5 MB XML file in a synced folder. | SHA-256 of each version |
| T16, `compression` | The bytes that a second peer receives and stores for 100 MB of each generated format, over those of the program `zstd -3` on the same chunks. Files in the directory `$PMESH_BENCH_CORPUS` are measured too. | The bytes on the second peer |
| T17 | The bytes of all read and write calls of two peers while a 2 GB file in a synced folder is renamed, changed in one byte, or extended by 1 MB every 3 s. Put `--output` on XFS or Btrfs to measure cloning. | SHA-256 in the second folder after each step |
| T18 | CPU time for 100 new files in each of two directories; CPU load in the first five minutes and in the next two; the time of a rescan. | That each new file is listed, and that a rescan adds no claim |
| T23 | Content bytes that a follower receives; peak RSS with 200 API downloads, or uploads, that stall half way through 40 MiB for 20 s; the bytes that two keepers read while a third evicts. | The bytes of every transfer |
| T19 | From starting two stopped peers until one has served a file that was saved on the other; then one `copies` request. A third keeper stays up. The other 597 joined in batches of 30, and their hosts drop all packets. Like T22 and T34, it needs Linux, `ip`, `tc`, `nft` and root. | The file's bytes; exactly three copies |
| T19 (`cut-off-group`), T20 | The p99 of small edits in the [workload](../docs/cluster.md#workloads) of the same name at 1,000 peers. It includes the time in which a request waits behind its client's earlier ones. | By the history checker |
| T22 | From creating a project until another device has served a file in it, just after another project was created. 600 devices keep all 300 projects, and all but two are silent. | The file's bytes |
| T29 | 300 keepers on one machine are paused, and each changes its own row of a CSV file with 5,000 rows. From the first `resume` until every peer has listed one file and served it. The merge claims are counted 25 s later. | The file's bytes on every peer, twice |
| T41 | One peer imports a million files of 100 bytes, and a second one follows the project. Meanwhile a client saves 1 kB every 100 ms in another project, and polls the follower for it. | The listing's length, and the bytes of each file that is read |
| T24, T26 | 40 hosts of 25 members, with capacities of 16 to 128 MB, and log-normal files (median 20 kB, at most 1 MB). At half fill, one host is killed for 15 s while another joins, and the received content is counted. Then files are added, in steps that shrink to 0.25% of the capacity, until a step lacks copies after 45 s. | `copies --verify` at half fill; no host reports more than its capacity |
| T25 | From killing and revoking a host until `health` is healthy, with uplinks of 20 Mbit/s and a 40 ms round trip. Files are log-normal (median 1 MB, at most 50 MB). `pool-repair` has 40 hosts of 80 to 640 MB and 3.8 GB of files, and loses a largest host. `pool-repair-8` has eight equal hosts and 800 MB. Two hosts meanwhile exchange 4 KiB edits, 100 ms apart. The limit is the time of the busiest uplink if each lost file is split optimally among its remaining holders. It needs what T15 needs. | `copies --verify`; the bytes of every edit |
| T27 | `pool-million`: ten hosts and a million files of 200 bytes. The idle figures cover the second minute after the last copy. The T25 benchmarks also time a follower's reads of the 15 smallest files. | The version count; the bytes of 100 files |
| T43 | `pool-backlog`: four hosts have the claims of a million files of 200 bytes, and no room. From giving three of them room until they hold all files. Then one is killed and started, and a 20 MiB clip is purged. | `health`; the bytes of 100 files |
| T44 | `pool-projects`: one follower fills 200 projects of a new pool of 60 hosts, one after another. A host is killed and revoked halfway. | The version count; the bytes of 100 files, read with the writer off |
| T34 | The IP packets on the interface of an idle peer, from 7 to 10 minutes after 40 of the 50 other members went silent. Each of its 20 projects has ten other keepers. | Equal claims before the outage |
| T30, T31 | See [Shared links](#shared-links). | The content of every edit on every keeper |
| T33 | All packets on a router's uplink, in each direction, until a file of 128 MiB is on the 3 keepers behind it and on 24 public ones. The author is outside in `lan-inbound` and inside in `lan-outbound`. Every uplink is as for T15. | SHA-256 on every keeper |
| T32 | All bytes that the only relay sent until 16 keepers had a file of 12 MiB. They and the author are behind symmetric NATs, and every uplink is as for T15. | SHA-256 on every keeper |
| `folders` | From renaming the input into one synced folder until the other folder has it. `folder-edits-busy` meanwhile overwrites a file every 50 ms, in the two folders in turn. | SHA-256 of every file |
| `commands` | Commands and routes on 2,000 and on 1,000,000 files, three times a round. | Expected text in each output |

Input files are in the page cache. On Linux the file system is flushed before each timing; CPU time and memory are
measured only there. The disk limit is the time that as many writers as the job has copies need to write and fsync the same
number of bytes.

To measure with a slow disk, pass `--pmesh` a script that runs `serve` under strace:

    exec strace -D -f -qq --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=20ms pmesh "$@"

## Shared links

    sudo pmesh-cluster bench T30 T31 T32 T33
    sudo pmesh-cluster bench link-queue-cubic --baseline PATH

Each process has an uplink of 20 Mbit/s with a 1 s router queue and a round trip of 40 ms, unless the row says otherwise. Each `link-` benchmark exists
for CUBIC, Reno and BBR. It first measures one plain TCP connection on the sender's link. Then the sender puts a large file, and after 10 s the next 30 s are measured:
the bytes that the mean keeper stores, UDP pings through the sender's router, and two edits of 4 KiB a second. Jitter and loss affect the sender's packets only.
At 5 Mbit/s the stored bytes say little, because eight chunks in parallel take longer than the run.
For Syncthing the rate counts received bytes, and an edit that has not arrived 10 s after the last one counts with its age.

`home-queue` and `home-loss` are T15 with router queues of 1 s, and with 1% loss on every uplink. `lan-transfer` times 1 GiB between two keepers on a LAN without a rate limit. `long-partition` splits 30 keepers in half for ten minutes, with
one save on each side at the start, and measures the time from the heal until every keeper serves both files. `cooperative` runs the [workload](../docs/cluster.md) of that name on 60 peers, with the checker.

## Syncthing's settings

Versions 1.30 and 2.0 are supported. Each device listens and dials only on 127.0.0.1, or within the network lab: discovery, relays, NAT traversal,
usage and crash reports and upgrades are off, and a version that lacks one of these settings is refused. The profile is
tuned for speed: 16 copiers and concurrent writes, 4 hashers, 128 MiB of pending requests, no puller delay, no
case-insensitivity checks and normal priority. A scan request replaces the watcher, which would add 10 s. Fsync stays on.
On the slow links of T15 it pulls the smallest files first, with 16 MiB of pending requests, and offers the blocks of unfinished files every second.

Syncthing always writes ordinary files on the receiver. pmesh does so only in `folders`, and the table notes the rows where
the jobs differ.
