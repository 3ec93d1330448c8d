# The main job at full size

## The questions for many machines

One machine holds 150 peers, but their CPU time and the emulated links share its cores and its disk. How long do edits and clips
take among 600 peers in 140 households, each on a machine of its own, before and after the new transfer scheduling, and why are the last ones last?
A rehearsal on five machines first checked the routers, the clocks and the depth of the links' queues.

Once the default load no longer collapsed, the next question was where the limits lie at that size: with documents, 80 and 200 edits a second, and most devices behind NAT.
The shared machine had a load average of 150 to 1,800 at the time, so 150 peers on it could not answer that.

After [the tree learned to leave late parents](push-tree.md), three questions remained that 150 peers cannot answer, since they have too few hubs and fill ten cores.
Does the p99 now stay below 1 s on the seed that failed and on a new one? What do the shortcuts between hubs gain, on the same machines? Does 80 edits a second still collapse?

With a lane of the store for edits, the next questions were: what is now the longest stage of the slowest edits, and where do documents, 200 edits a second and downlinks of 100 Mbit/s stand? None of those three had run at full size with the present tree, and 150 peers on one machine have neither its hubs nor its fan-out.

The last clusters asked: does [pulling only from the parent](edit-overload.md) end the collapse of overloaded households, and does the final code converge with no wrong answer, also with private projects and on another seed?
The shared machine was losing a third of its CPU time to its host, so that even 30 peers overloaded it.

## Method

`pmesh-cluster generate households --peers 600` (seed 1) ran on 140 VMs with two cores, as [the manual](../docs/cluster.md#several-machines) describes. All peer directories were on the VMs' disks.
The VMs' network set the rates and round trips, with packets of 1,500 bytes and BBR. A flood of UDP packets showed that each uplink and downlink buffers about 50 ms and then drops.
A further idle VM answered time probes, from which each VM set its clock before the load. After five to nine minutes the clocks were off by a median of 2 to 11 ms, and at most 24 ms.
That VM also passed on the invites and the start time.

The VMs are a large part of the noise. Their hosts took 12 to 16% of the CPU time, and over 40% on about ten of them. The network's tunnels cost more CPU time than the peers, for each packet:
64% of a core at 6,700 packets a second. So a household saturates its machine at rates that a real one would not notice. Runs marked * had debug logs.

The generator is a rewrite of the script that first defined the workload, with other random numbers. For seeds 1 and 2 both give 5,900 to 6,000 edits, 169,000 to 176,000 pairs of an edit and a keeper, and 10.8 GB of footage.
The script's seed 1 gave release 0.2.0 a p99 of 16 to 31 s, and this seed 1 gave it 75 s. Here the two busiest writers of the largest project have 20 Mbit/s.

## Each step

Times are in seconds: half, 90% and, for edits, 99%. Every row is one run. Some ended 150 s (seed 2: 60 s; the last four: 100, 15, 250 and 15 s) after the last restart, to save time, so *open* there means later than that.
The steps differ in several commits and in their VMs, so a row gives the gain of a group of changes. [The scheduler's entry](transfer-scheduler.md) has each rule by itself.

| Commit | New in it | Edit | Save, 99% | Clip's first copy | On three hosts | Household has footage | Author's copies; bytes per useful byte | Host: CPU, links, control kB per edit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | The limit | 0.04, 0.10, 0.15 | | 18, 47 | 72, 121 | 121, 123 | 1; 1 | |
| `8402b36` | Release 0.2.0 | 0.80, 11, 75 | 50 | 174, 347 | 241, 407 | 449, open | 2.29; 1.56 | 32%, 92, 763 |
| `23ba1178` | Blocks, the push tree, claim batches | 0.37, 6.5, 64 | 1.75 | 111, 256 | 204, 350 | 325, open | 1.76; 1.60 | 34%, 83, 1,595 |
| `aa15ae9d` | Groups of hosts, a connection for bulk, short buffers | 0.23, 1.5, 17 | 0.41 | 96, open | 171, open | open | 1.40; 1.63 | 16%, 56, 1,104 |
| `c6fc5354`* | Rate probes, few watches, few sources for a downlink | 0.22, 0.62, 1.63 | 0.41 | 75, 238 | 133, 267 | 212, open | 1.14; 1.20 | 13%, 49, 385 |
| `f6a22804`* | An edit pauses its household's bulk; nearby parents; a busy seeder | 0.16, 0.45, 1.33 | 0.43 | 56, 133 | 124, 181 | 195, 280 | 1.22; 1.14 | 13%, 48, 231 |
| `db145caf` | Pauses in both directions, hosts as parents, fewer pulls | 0.19, 0.53, 4.9 | 0.35 | 66, 146 | 129, 186 | 212, 288 | 1.21; 1.15 | 13%, 50, 255 |
| `db145caf`, seed 2 | | 0.17, 0.38, 0.73 | 0.22 | 50, 114 | 114, 175 | 179, open | 1.17; 1.17 | 12%, 47, 236 |
| `3b4ad227`* | Late parents, repair in the tree, shortcuts between hubs, slots for parts, a new link controller | 0.16, 0.43, 1.51 | 0.26 | 65, 136 | 135, 184 | 190, open | 1.17; 1.17 | 13%, 48, 256 |
| `3b4ad227`*, without shortcuts | | 0.18, 0.44, 0.87 | 0.30 | 70, open | 125, open | open | | 13%, 45, 242 |
| `fc1c3b69`* | No moves or early pulls behind a full downlink; one count of sources for a household | 0.157, 0.41, 1.04 | 0.38 | 45, 108 | 108, 172 | 167, 237 | 1.16; 1.11 | 13%, 45, 162 |
| `fc1c3b69`*, seed 3 | | 0.166, 0.48, 0.98 | 0.16 | 34, open | 90, open | open | | 13%, 48, 193 |
| About `487440c3`*, ended after 20 s | A lane of the store for edits | 0.136, 0.36, 0.95 | | 39, unknown | | | | 12%, 47, 225 |
| `a64382d0` | An author's clips in order, fewer moves, no relays for reachable devices, the overload rule | **0.126, 0.33, 0.75** | 0.26 | 34, 90 | 99, 159 | 159, 199 | 1.12; 1.10 | 9%, 31, 176 |

Why the last ones were last, in each:

1. **`8402b36`.** 99% of the slowest 1% were on saturated machines, and 35% of their time was the local save. Nine projects never converged.
2. **`23ba1178`.** The p99 was 0.8 s until the footage started. Then one late edit made a keeper search all subscribers and hosts, and watch the edit on all of them.
   The keepers of the largest project went from 25-45 links to 120-190. The packets saturated their machines and downlinks, so more edits were late. One household on 500 Mbit/s carried 23 Mbit/s at 100% CPU.
   Two hosts also looped for good in the choice of a holder, at 1 to 2 GB of memory. The small local runs showed neither.
3. **`aa15ae9d`.** The same collapse came 30 s later. It began on six slow downlinks that about 50 senders of footage kept full: an edit waited 100 s there and 0.3 s everywhere else.
4. **`c6fc5354`.** No collapse. 71% of the slowest samples' time was the hop into the keeper's household. For 150 to 300 kB, a hop into a nearby 20 Mbit/s household added 0.06 s in the median and 0.34 s at 90%,
   but 0.26 and 2.4 s while footage filled its downlink. Two authors sent at 4 Mbit/s for minutes, to one first hop that had announced a high rate and was busy.
5. **`f6a22804`.** One household had 52% of the slowest 1%, and without it the p99 was 1.02 s. It uploads footage at 18 of 20 Mbit/s while it receives 8 Mbit/s of edits and more footage.
   Its pushes sank to 3 Mbit/s, pulls from 13 sources raced them, and only 11 to 12 of the 20 Mbit/s that arrived were completed transfers.
6. **`db145caf`**, on the same VMs. The root of the largest project's tree ran on a VM that lost 55 to 70% of its CPU time from 8 to 40 s. It still answered, so no child left it, and edits behind it took up to 11 s.
   That project had 98% of the slowest 1%. From 50 s on, the p99 of each 10 s was 1.1 to 2.4 s. So this run cannot say what the commit itself gained or lost.
7. **Seed 2**, on the same VMs, met the goal for the p99. 93% of its slowest 1% were over 64 kB, and 43% went to full slow downlinks. The seed matters more than any late commit did, so compare equal seeds.
8. **`3b4ad227`.** No forwarder delayed its subtree. Five slow households with full downlinks had 95% of the slowest 1%. The worst needs 4.5 Mbit/s for edits, and its link delivered 20, but only 10 as completed transfers.
   Up to 29 sources sent at once, 89 of 161 requests for footage were canceled after 2 to 16 s, and round trips reached 2 s. Without shortcuts, on the same VMs, that household was fine and another collapsed for 30 s. So that state decided the p99 of both runs, and only their medians compare.
9. **`fc1c3b69`**, on other VMs, whose hosts took only 7% of the CPU time. No household collapsed. 69% of the slowest 1% involved a saturated machine, and in 41% the longest stage was the local save.
   One edit of the project of all members had 30% of them: its save took 1.0 s beside that of a clip, on a VM that lost half of its CPU time. With seed 3, 30% began in one household that was uploading footage.
10. **About `487440c3`.** Its files were lost, so the row has only the figures that had been noted. One peer crashed, which `0fec39d0` fixed. The tail was footage that did not yield to pushes in one 20 Mbit/s household (27%), a hub at 100% CPU, and broken trees.

## Where the time goes

This is `a64382d0` with seed 1, one run without debug logs. Everything converged 197 s after the last restart. The checker found no violation in 6,290 mutations, 4,288 listings and 61,399 files.

| Seconds | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- |
| An edit, on each keeper (145,961 samples) | 0.126 | 0.33 | 0.75 | 2.35 | 0.04, 0.10, 0.15, 0.19 |
| Its local save | Under 0.01 | 0.02 | 0.26 | 4.0 | |
| It is on three hosts | 0.14 | 2.0 | 3.8 | 30 | |
| A clip's first copy (137 clips) | 34 | 90 | 149 | 238 | 18, 47, 74, 80 |
| It is on three hosts, from the first clip | 99 | 159 | 225 | 250 | 72, 121, 123, 125 |
| A household has its footage (53) | 159 | 199 | 331 | 331 | 121, 123, 243, 243 |

During the footage, the machines computed for 31% of the time, lost 6% to their hosts and were idle for 64%. Disks were 2% busy. The slow links were full 21% of the time upward and 31% downward.
An edit spent 8% of its time in the save, 40% until its claim was applied, 20% until the first copy outside its household, 30% until the keeper's household had it, and 1% on the LAN.

Why the last ones were last:

- **Edits.** 85% of the slowest 1% were over 64 kB, and 90% came from a 20 Mbit/s uplink. In 54% the longest stage was the first copy, and in 19% the save. Half were in the project of all members, where one edit gives 400 samples. 30% involved a saturated machine; without those the p99 is 0.68 s.
- **Households.** The eight that were furthest from their limit all have 20 Mbit/s. Three took 310 to 329 s where their limit, which leaves out the edits, is about 120; two of them also keep the busiest project. The run has no logs that would tell more.

So the p99 is five times its limit, and the further aim of 0.3 s is missed. The model of the tree alone has 0.25 s.

### An earlier run, hop by hop

This is `fc1c3b69` with seed 1. Everything converged 247 s after the last restart.

| Seconds | Half | 90% | 99% | Last | Limit |
| --- | --- | --- | --- | --- | --- |
| An edit, on each keeper (145,913 samples) | 0.157 | 0.41 | 1.04 | 6.4 | 0.04, 0.10, 0.15, 0.19 |
| Its local save | 0.01 | 0.03 | 0.38 | 5.5 | |
| It is on three hosts | 0.17 | 1.9 | 4.7 | 85 | |
| A clip's first copy (137 clips) | 45 | 108 | 154 | 159 | 18, 47, 74, 80 |
| It is on three hosts, from the first clip | 108 | 172 | 204 | 204 | 72, 121, 123, 125 |
| A household has its footage (53) | 167 | 237 | 345 | 345 | 121, 123, 243, 243 |

[The report's page](../docs/cluster-report.md#households) says how the limits are counted. They leave out the edits, which take up to 40% of a slow downlink.
During the footage, the machines computed for 37% of the time, lost 7% to their hosts and were idle for 56%. Disks were 2% busy. The slow links were full 20% of the time upward and 28% downward.
An edit spent 9% of its time in the save, 35% until its claim was applied, 18% until the first copy outside its household, 36% until the keeper's household had it, and 2% on the LAN.

The debug logs give each hop. The median path has three outside a LAN, with 28 to 38 ms of delay in all. Beyond that delay, until the last block:

| Milliseconds: half, 90% | Up to 16 kB | Up to 64 kB | Up to 300 kB |
| --- | --- | --- | --- |
| From the scheduled save to the push | 4, 31 | 5, 27 | 10, 53 |
| From 20 to 500 Mbit/s | 11, 52 | 28, 78 | 93, 209 |
| From 500 to 20 Mbit/s | 18, 71 | 32, 102 | 75, 231 |
| From the last block until it is readable | 3, 16 | 3, 15 | 4, 21 |

What stands in the way:

- **The median.** The limit assumes one hop, and a tree of slow authors needs three. [A model of this tree](push-tree.md#the-shape-of-the-tree) gives 100 ms, and a p99 of 246 ms. The slow first and last hops add most of the rest.
- **The p99.** It is 0.86 s among the samples on machines that were not saturated. An edit's save takes 1 to 4 s beside the save of a clip on two full cores, also in another project. In the same project, the runner queues it behind the clip.
  One edit of the project of all members is 0.3% of the samples, so three unlucky ones set the p99.
- **The last households** have slow downlinks that stayed full of footage and edits.
- **One violation of P5.** A laptop that came back got 21 replaced versions about 115 s later, since those rank behind the footage of its other project. No answer was wrong in 4,288 listings and 61,643 files.

## Beyond the default load

These runs ended 10 to 50 s after the last restart, so they say nothing about footage.

| Commit | Load | Edit | Save, 99% | Notes |
| --- | --- | --- | --- | --- |
| `1eb5c136`* | A document of 1 to 3 MB every 2 s | 0.21, 0.66, 4.0 | 0.33 | A document minus its upload: 1.9, 7.0, 21. 49 followers' reads: 3.2, 6.7, 12. 82% of the slowest 1% were behind full slow downlinks. |
| `f77e96cb`* | 80 edits a second | 0.30, 2.5, 28 | 0.79 | The household that needs 16 of its 20 Mbit/s for edits had a median of 7.6 s. The overload stayed local. |
| `fc1c3b69`* | 80 edits a second; ended after 15 s | 0.24, 0.83, 3.8 | 1.00 | Two households had 57% of the slowest 1%, and 67% involved a saturated machine. Links stayed at 31 for each peer. |
| `f6a22804`* | 80% of the peers behind NAT | 0.18, 0.49, 1.71 | 0.20 | 0.6% of the links were relayed. These routers keep ports, so hole punching works. |
| `86fcf8d1` | 200 edits a second | 8.1, open, open | Open; 3.6 at 90% | The whole mesh collapsed as in step 2: 110 links for each peer, machines 88% busy or stolen, 1,071 saves unsent. One peer had 158 goroutines waiting to extend a search for holders. |
| `8f307b7f`* | A document every 2 s, for 90 s | 0.139, 0.42, 1.13 | 0.29 | A document minus its upload: 1.0, 3.3, 13. 34 followers' reads: 1.1, 3.0, 6.0. |
| `184bd233` and `4cc8d7cc` | The same | 0.140, 0.37, 0.99 | 0.21 | 0.94, 2.9, 14. Reads: 1.0, 2.5, 3.2. |
| The same build | 80 edits a second, for 100 s | 0.196, 0.81, 15 | 0.19 | A hub woke with a backlog, and [its subtree waited for it](edit-overload.md#a-parent-that-is-behind). Outside the largest project, no listed p99 exceeded 2.5 s. |
| With a bypass of such a parent | The same, on the same VMs | 0.195, 0.63, 2.35 | 0.36 | |
| `8f307b7f`* | 200 edits a second, for 50 s | 0.66, 30, open | 11 | 38 links for each peer, and every save was acknowledged. |
| `bc36acf9` and the first [overload rule](edit-overload.md)* | The same | 0.51, 26, open | 2.3 | 36 links. Saves on peers that were never down: p99 0.73 s, and 0.46 s without the runner's queue. |
| The same build* | And 100 Mbit/s down | 0.36, 7.6, 31 | 2.9 | No downlink was full. The largest project has 98% of the slowest 1%. |

The run of `86fcf8d1` also reported P3 and P4, because claims were still arriving during the final reads. In each of the 18 listed cases of P3, a peer applied a claim after or just before its last observation, or showed one without an earlier event.
The script around the runner killed 16 peers there whose status took over 4 s.

What stands in the way, against a model in which each downlink serves the least remaining bytes first at 95% of its rate, with no delay, churn or footage:

- **Documents (goal: p99 2 s).** The model gives 0.2, 1.1 and 2.5 s, because several documents of the largest project arrive within 2 s on links that edits fill by a third. So no scheduler meets the goal on this schedule.
  The measured p99 is one version that was replaced 0.66 s after its save, and then fetched in the background (3% of the samples). The next worst took 13 and 9 s.
- **200 edits a second.** 20 households need more than their 20 Mbit/s, up to 2.1 times, and the model's p99 is 48 s. With 100 Mbit/s down it is 0.11 s. But the largest project then needs about 575 Mbit/s from three hubs, whose VMs were at 100% with 60 to 200 Mbit/s each.
  In one profiled household the peers used about a quarter of the two cores, and most of the rest went to the network's tunnels and the VM's host. Those VMs cannot show whether the goal of 1 s is met.
- **Saves (goal: p99 100 ms at 200 edits a second).** Every request of over 2 s was the first of a restarted peer, or followed it at once. Such a peer answers only after an exchange with each neighbor in reach, so that an old disk gives no old answer. The worst waited 60 s, although one ready keeper had answered after 6 s.
  Bounding that wait would weaken the promise, so it stays. Other saves took a median of 10 ms and at most 1.7 s, on saturated machines.

**2,400 devices (T39) never ran.** They need 560 VMs with 1,120 cores. Starting takes about 7 minutes, the setup at least 1, and the load with its last restarts 3: over 200 core-hours, without waiting for the footage. 222 were left for all the runs of the last day.

## The emulation on one machine

The kernel here has no `netem`, and `tbf` alone gives no delay for each pair of sites. So the runner carries the packets between the routers' TUN interfaces, through a model of both queues.

| Option | CPU time of the runner, for 40 peers and about 650,000 packets |
| --- | --- |
| Two goroutines for each link, woken by each packet | 67 s |
| One goroutine for ten links, which polls each millisecond (chosen) | 28 to 35 s, of which 57% is the kernel's work in the write to the interface |

TCP segmentation offload stays on, except with `--loss`. The default buffer is 500 ms, as in a home modem. That is ten times the VMs', and the transport behaves differently in each: it sees delay in one and loss in the other. Test both.

Below 600 peers, a linear scale would leave the largest crew 15 members and its busiest link a third of the edits. Keeping the full rate would give each peer several times as many.
With the square root, 150 peers receive about 2.2 edits a second each, against 1.65 at full size.

## Hard cases on one machine

Each ran once, on builds from `201ef55e` to `8e93e0cd`, with 60 peers for 30 s on five cores and buffers of 50 ms. Up to 9% of the packets were over 10 ms late, so the times show directions. In the generated schedules with faults, the lost household is a hub.

| Case | Edit | Notes |
| --- | --- | --- |
| The default | 0.14, 0.41, 1.5 | The tail was one edit that the lost hub swallowed, which led to [two fixes](push-tree.md#wrong-guesses-and-failures). |
| Each hub in turn runs for 4% of the time; no other faults | 0.16, 0.51, 1.1 | |
| No mDNS | 0.21, 0.63, 1.2 | |
| 80% behind NAT | 0.13, 0.40, 1.3 | Few links were relayed, so this hardly tests relays that fail. |
| Only slow links | 0.24, 0.74, 1.4 | |
| 5% loss | 0.47, 1.5, 5.7 | It converged in 63 s. |
| 30% loss, 40 peers, no footage | 1.5, 6.3, 22 | It did not converge in 90 s. Half of the edits were pulled. |
| 100 Mbit/s down, with documents | 0.18, 0.68, 2.8 | A document minus its upload: 1.0, 18, 19. With 20 Mbit/s down, later: 2.4, 10, 12. Children left the few fast keepers too readily, and now wait 3 s more; that was not measured again. |
| Five followers read a clip of 50 MB that is still on its author; nine peers | 0.12, 0.25, 0.56 | All had it after 38 s, where the link needs 20. The author sent 1.86 copies, its edits included. |
| Author and keeper are never awake together; six peers | | The keeper got 200 kB from a host if the author stayed awake for 3 s or 1 s, but not for 0.4 s. |

150 peers for 30 s, on ten cores, had no violation, but 11% of their packets were late.

## 150 peers on one machine, against `8402b36`

Seeds 1 to 3 ran alternately on one 32-core VM, with `--duration 40` and `--timeout 30s`. The new build was a late one of 0.3.0 with [two experimental changes](overloaded-machines.md), for which this workload has little use.

| | New, by seed | `8402b36` |
| --- | --- | --- |
| Edits, p50, ms | 81; 90; 87 | 290; 301; 375 |
| p99, ms | 407; 576; 408 | 2,421; 3,589; 3,492 |
| CPU time of the peers, s | 304; 337; 282 | 617; 498; 570 |
| Link bytes for each useful byte | 1.09; 1.10; 1.05 | 2.44; 2.29; 1.68 |
| Half of the clips have a first copy, s | 17; 23; 12 | Unfinished; unfinished; 32 |
| CPU time that the host withheld, s | 41; 5; 14 | 390; 4; 71 |
| Violations | 28; 43; 0 | 133; 171; 123 |

The shortened timeout was a mistake: only the last run of the new build finished its footage within it. The other five report P5, and also P1 and refusals, presumably from the final reads of unfinished clips.
Those were not inspected, so these runs show speed and not correctness. In each, 2 to 11% of the emulated packets were over 10 ms late.

Seed 3 with `--private` ran once on `f669eb2a`, on another VM and with `--timeout 60s`: p50 86 ms, p99 414 ms, 298 s of CPU time, and no violation.

## Wrong guesses and failures

- A run failed to start on 3 of 140 machines, because the previous run's cables outlasted it while the kernel retransmitted on closed sockets. The router now removes them.
- The VMs' network has one rate for both directions. Shaping the upload on the router's bridge, through an `ifb` interface, cut those households off. The router now shapes the upload on a cable of its own. On one machine, 150 peers with it gave no result at a load average of 700: a quarter of the packets were late.
- The `claim` stage looks large (a third of the time), but it includes a deliberate wait for the content, so that both share an fsync.
- The slowest single edits are mostly versions that were already replaced, which keepers fetch last. A sample ends at a replacing write only if that is the next write of the path and its author had seen the first. That rule is unchanged, so they count in full.
- Periodic status requests made the hosts count their copies, so the runner now samples the links alone, and the byte counts only at the phases' ends.
- `--private` failed on several machines: the founder restricts the projects before the other machines have created them. So private projects have not run at full size.
- One run was wasted, because it began while three overloaded machines were still in the audit of the previous one, and its routers replaced theirs. Start a machine's next run only after its runner has ended, and give it another coordinator port.
- **A large edit that pauses footage for longer than its own time** gained nothing. At full size, footage had kept about 4 of 18 Mbit/s while a document was queued. In `linkbench` (20 Mbit/s, 50 ms of buffer, 80 s, five variants side by side, 17% of the packets late), documents took a median of 3.8 s as built,
  3.8 and 4.6 s with pauses of two and three times their time, and 4.2 and 4.9 s when smaller edits paused longer too. Footage lost 5 to 9 of its 28 points, and small edits were no faster.
- **A burst of 8 MiB of new files as edits**, instead of 4, would have pushed a document that took 25 s as its author's third new one in 2 s. It was dropped, because the first files of an import then delay a rewritten document (`TestEditWithoutADeltaOvertakesSmallerNewFiles`).
- A run that ends before the footage has arrived also reports P1 and `refusal`, because the checker assumes convergence before the final reads.

## Next

- Keep a device from becoming a parent while it has a backlog of edits, and let a hub that is short of CPU time take fewer copies for the pool.
- Make the founder's runner wait for the private projects of other machines.
- The report has no hop counts, because events do not name a source. `serve --log-level debug` does: joining `pushing an edit`, `push arrived` and `request was answered` by root gives each path.
- 2,400 peers, private projects, packet loss, households without mDNS and seeds beyond 3 have not run on many machines. Four cores for each household would separate the product from the tunnels.
