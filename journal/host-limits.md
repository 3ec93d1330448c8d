# What limits a host: links, repairs and slow disks

All runs here are single ones on a 32-core VM that had a load average of 150 to 1,000 from other work. "Reserved cores" had nothing else to run,
but in the later runs the VM's host took 20 to 65% of their time. So counts mean more here than times. No cluster was used: the main job had all of that budget.

## Links and CPU time (T42)

At full size the median host of `households` used 11.7% of a core and had 47 links. [The earlier entry](host-costs.md) shows that a keeper that hosts nothing already misses the goals.
I counted again by message and by the cause of each link, with 150 peers on ten reserved cores.

| For each host | In a second |
| --- | --- |
| Data blocks; their acknowledgments; probes | 75; 60; 15 |
| Live claims of the projects that it keeps; control acknowledgments | 23; 51 |
| Announcements, requests and replies for the projects that it only hosts | 13 |
| Notifications of holding records | 7.6 |
| Address records; questions to relays about devices that are off | 4.7; 2.8 |

So the pool sends 8% of the messages. In the profile, the sockets and the scheduler took 36%, the planner 8% and notifications 6%. No cause explains more than five links:
the groups' chords and keepers, the other keepers of a clip, parents, children, and links that wait 10 s for their close. Most of them shorten the path of an edit or a clip.

| Change | Result |
| --- | --- |
| A host prefers a keeper to which it has a link, and then a server. Links to holders carry no claims. | In `households`, the mean host had 45.6 links, from 52.1, but other peers also fell, from 23.3 to 20.5. In `shoot-week-hosts` with 300 peers, links that a host selects only for hosting fell from 7.6 to 4.0. CPU time did not change. |
| Groups of 12, not 14 | A seventh fewer claims and records by construction. Not measured. |
| Claims pushed around the ring | Not built. Hosts also get each batch from their keepers, so 2.3 copies of 330 bytes would replace five announcements of 50 and one copy. That saves 3% of the packets and costs bytes. |
| Records on a chain, without the ring's last link | Not built. It saves about a fifth of the routine notifications, and doubles their longest path. |
| No link to the author for a stalled copy | Not built. Those are 0.4 links, and the alternative is a decline and a search. |

With 300 peers on ten reserved cores, a host of `shoot-week-hosts` used 4.5% of a core and another peer 1.2%. The p99 of small edits was 227 ms before these changes and 200 ms after the first,
against 151 ms for `shoot-week`. A fifth of the peers at four times the cost add 55% of CPU time, which saturates one machine at 1,000 peers.

### Three hosts for a project's edits

Every host of a group took some of its edits, so each linked to a keeper and signed records. In a pool with groups, trees of up to 512 KiB now rank the hosts by the project and not by the file,
and avoid slow links. This is `households` with 150 peers for 60 s on eight reserved cores, one run each. The first lost more CPU time to the VM's host, and missed the deadline of one clip.

| For the mean host | By file | By project |
| --- | --- | --- |
| Links between hosts and the keepers from which they fetch | 3.8 | 1.1 |
| Links to holders; chords; members that link to a host | 1.9; 3.2; 2.0 | 1.6; 3.4; 2.2 |
| Links of the push trees; of the rings | 9.3; 7.7 | 11.4; 7.8 |
| Links that neither side selects | 7.1 | 14.1 |
| All links, mean during the load; the report's median | 39; 36 | 45; 36 |
| Holding records, bytes a second; claim announcements | 2,759; 1,222 | 1,962; 825 |
| The pool's goroutines, of all peers' CPU time | 5.7% | 3.9% |
| The median host's CPU time | 7.0% | 6.7% |
| Control traffic of all hosts for an edit | 180 kB | 115 kB |

Only the first row and those of the pool follow from the change. The rest is noise: the first run's control traffic had 90 kB of blocks whose messages had not ended, and the second's about 40.
`pool-fill` gave 99.7% and moved nothing. The costs: one host repairs a project's small files, and three hosts that are off make all of them unavailable, where that was a 220th before.
My first version kept a repair's own ranking, and so [widened a stall](bugs/bug-hosts-leave-a-repair-to-each-other.md).

What stands in the way of T42:

- **Links.** All causes of the pool together are now 8 of 39 to 45. The trees and the rings alone are 17 to 19, and most unselected links were dials to relays, which the transport has since cut.
- **CPU time.** The median host also keeps projects and forwards for its household. A keeper that hosts nothing used 8.2% at full size, so free hosting would still miss 6%.
- **Control traffic.** The measure counts all bytes but content. TLS adds 22 bytes to each 16 KiB of the hosts' 60 GB, which is 13 kB for each of 6,000 edits. One copy of a claim for each of 12 hosts is another 4 kB.

## The size of a group (T44)

A host's share is the sum of the gaps between the ids before it. In 1,000 simulated pools of 60 hosts and 200 projects:

| Hosts in a group | The largest share: median; 90% | Pools in which it exceeds a third |
| --- | --- | --- |
| 14 | 35%; 41% | 70% |
| 12 (chosen) | 32%; 37% | 32% |
| 10 | 28%; 33% | 10% |

A lost host's copies come from the rest of its groups, so 10 would make a repair 44% longer than 14, and 12 makes it 18% longer. Those two figures are arithmetic.
Starting a group at a rank instead of an id would even the shares. But each join would then shift a third of all groups, and hosts stay in a group while they have copies.

## The split of a repair (T25)

[The profile](repair-time.md) had shown that the busiest holder sends up to 1.8 times its optimal load. Each host has all open rows of its groups, so its scan now adds up the missing bytes
by set of holders, and balances them. The fetcher leaves each part to its sender. The figures are ratios to the limit, which differs in each run.
Those of its development were lost in a restart of the machine. These are from `pool-repair-8`, with both builds at once on eight reserved cores, while the VM's host took 30 to 45% of all CPU time:

| | With the split | Without |
| --- | --- | --- |
| Ratio, two runs | 2.65; 2.29 | 1.98; 1.69 |
| Bytes received for each lost one | 1.01; 1.01 | 1.01; 1.00 |

Both are worse than the 1.23 to 1.60 of quieter machines. I assume that a fixed share suffers more when a holder stalls, but did not trace it. A further attempt did not get past its setup, and 40 hosts were not run.
So T25 stays missed, and the split is not in the product: the commit "Split the uploads of a repair among the holders" has it, and the next one removes it.

Equal uplinks of 20 Mbit/s announced 2, 4 and once 32 MiB/s, so weighting by those rates gave one holder 63 MB and another 11 MB. The split therefore takes all uplinks for equal, and a holder
that is far faster may exceed its share. A wrong rate then leads back to the old behavior. What remains is the order: the largest files start after 2 to 7 s, because small ones go first.

## A cold index on a hard disk

One of three hosts had 200,000 files on a loop device with 60 reads and 60 writes a second, and 100 MB/s. It was killed, lost its page cache, started, and took 20,000 new files.
Slow reads were logged with their stacks. They came from seven lookups in four packages, about equally, so no single index change would remove them.

| | Reads of 8 KiB | With prefetching |
| --- | --- | --- |
| The cache is dropped once | 53 s; 2,697 reads | 14 s; 519 reads |
| It is dropped four times a second | 4 files a second | 29 files a second |

A read that takes 3 ms now prefetches its 1 MiB, the first time and then each eighth time. A mode that prefetches before each read was rejected on paper: on an SSD with a large index,
one late read would start it, and its own traffic would keep it on. Only Linux has the call.

## The bytes of a restart (T43)

After SIGKILL, another host received 107 kB. The index had lost its memtable, and with it the last 6,000 entries of the log, however long the host had been idle.
A host now flushes the index 1 s after a burst of 1,024 entries. A crash during a backlog still repeats one memtable, whatever the size of the pool.

## Three million files (T43)

`pool-backlog --scale 3` ran on the VM's shared disk. No host exceeded 455 MiB with 3 million claims and 2.4 million copies. The three holders had those copies after 30 minutes, or 1,300 files a second.
That is no figure of the product: in the eight minutes on reserved cores, the VM's host took 19% of the time and the disk 12%, and the peers computed for 18%. Without stolen time, ten seconds on shared cores gave 2,700.
I ended the run because the disk was filling up, so the restart and the purge are unmeasured at this size. The last figures are those of 2 million files on tmpfs, in [the earlier entry](host-costs.md#a-backlog).

T44 was not run at 10 million files, which need 200 GB of disk. This machine had 25 GB, so the earlier run with 2 million stays the largest.
With groups of 12 and 200,000 files, a host's share of the claims was 19% in the median and at most 34%. `health` took 0.4 s, and each file had 3.00 copies after the loss of a host.

## An upgrade

20 hosts of 0.2.0 held 900 copies of 300 evicted files, and all 22 devices were upgraded in random order. Each host then had exactly the same files, and none had received content.
With 17 hosts and the author killed, a new follower read all 118 files that the other three had, the slowest in 0.12 s. A first attempt on one disk showed [a loop of handoffs](bugs/bug-host-on-shared-disk-repeats-a-handoff.md).

## New seeds

Each ran for 15 s, from 640001 and 650001, on five successive builds. Every fifth had 40 peers, which gives `pool` a project of 24 hosts. `mixed` has four hosts in a project.

| | 20 peers | 40 peers | Failures |
| --- | --- | --- | --- |
| `pool` | 82 of 82 | 22 of 23 | 650075: [a stalled repair](bugs/bug-hosts-leave-a-repair-to-each-other.md) |
| `mixed` | 80 of 83 | 18 of 20 | 640045 and 640075: [a save on the drive](bugs/bug-drive-save-replaces-unread-file-after-writable-open.md). 640076, 640081 and 640086 are [open](open-leads.md). |

The last build has both fixes. It ran only 11 new seeds of `pool`, 8 of `mixed`, and those three again, all without a violation.

## Figures of 0.2.0 that were not repeated

- Tuned Garage repaired 8 hosts in 44 to 47 s, a ratio of 2.47 to 2.75. It ran alternately on the same VM, with equal limits, 1 MiB blocks, eight resync workers and tranquility 0,
  and got `layout skip-dead-nodes` and a `repair blocks` every 3 s from a script outside this repository.
- Twelve one-core VMs each lent 4.6 GB to an evicted project of 11 GB. Four were destroyed, 130 s apart, while the writer saved two files a second. Each had about 3 GB, which took 6 to 15 s
  to replace after a revocation, and 35 to 46 s with `repair_after = "30s"` and no command. A new follower read all 5,141 and 5,411 files exactly.
- Ten hosts with a million files idled at 342 to 347 MiB, and 0.12% and 0.28% of a core.
