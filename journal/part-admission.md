# A part is bound to a source only when that has room

## The problem

Among equally slow links, footage moved at half of the link's rate, where release 0.2.0 had 81%. In a trace of `home-keepers --scale 0.2`, every keeper kept one or two
requests open at each source. A part took a median of 18 s from its first copy to its twelfth, where five hops need 5 s. The author had seven open replies, and one in six requests was canceled.
A request waited in one source's queue while another source idled, and the part that it named was no longer rare when it was sent.

## Options

| Option | Result |
| --- | --- |
| A chain or tree for footage, as for edits | Not built. It is optimal for equal links, but one slow or busy household holds up all behind it. |
| The source picks the part | Not built. Two sources would pick the same part for one receiver, so the receiver has to confirm, which is the next option with more state. |
| A grant for every request | Not built. It costs a fast link a round trip for each chunk. |
| Requests as before, but a full source answers *busy* and later sends a grant | Chosen. An idle source behaves as before, and a busy one costs three short messages for each chunk. |
| Slots by a signal of the transport that the uplink is full | Not built. Three slots, with a lagging upload not counted, fill an emulated uplink to 90%. |

## Each change by itself

Real processes ran on five otherwise idle cores, once each. Other work on the transport landed between the rows, so only the first step is free of it.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Slots and grants | T15's backlog at `--scale 0.2` | 50% | 73%; 83% after the first 20 s |
| | A part's first copy to its twelfth, median; canceled parts | 17.9 s; 147 | 5.6 s; 4 |
| | T30, stored | 47% | 90% |
| The files of an import are no edits | T15's backlog at `--scale 0.2` | 73% | 84% |
| All, with the new link controller | T15 at `--scale 0.4`; T14 | 50%; 29 s | 90.5%; 13.4 s |

In the second step, the first 4 MB of an import had been pushed as edits, and each receiver chose other files for its own budget and pulled those at the highest priority. Nothing else moved for 10 s.

Simulated time, as the share of the link's rate. Each figure is one run, good to about 0.03.

| | 60 files of 1.2 MB, 13 households | 40 clips of 1 to 8 MB | 64 MiB, 19 households | One keeper is fast |
| --- | --- | --- | --- | --- |
| Before | 0.80 | 0.78 | 0.65, with 1.16 copies | 0.84 |
| Three slots at each end | 0.79 | 0.82 | 0.72, with 1.00 | 0.79 |
| Two at each end | 0.77 | 0.79 | 0.72 | 0.76 |
| Two up, three down | 0.80 | 0.76 | 0.69 | 0.69 |
| Three, and the rarest part across trees also without a grant (chosen) | 0.83 | 0.80 | 0.72 | 0.80 |

The simulation had hidden most of the loss: its links have no ramp-up and no pauses, so a queued request rarely looked stalled. Two further slots for first copies gained nothing there.

| Change, in simulated time | Measure | Before | After |
| --- | --- | --- | --- |
| A priority for current versions that lack at most 3 MiB | A returning laptop has 1.4 MB of missed edits, which need 4.5 s | Over 12 s | Within 12 s |
| Waiting clients are ordered by their tree's unsent bytes, a fast first hop keeps two requests, and slow ones take only what it leaves | A small clip behind two large ones, over its own upload time: with one fast keeper; with none | 2.1-2.7; 2.8-2.9 | 1.5-2.3; 2.0-2.5 |
| A document's read travels like an edit | 2 MB beside the household's footage, where the link needs 0.8 s | 1.1-2.6 s | 0.85 s |
| Searches for late edits share a budget | Links that 30 keepers open while no offer arrives for 12 s | 339 | 25 |
| Timeouts double for each late source, and a LAN's fetcher keeps its role | Cancels; watches, at twice what a slow link carries | 895; 11,317 | 463; 8,244 |

A first version of the search budget had a fixed cost for each search, and still opened 394 links among 40 keepers. The cost now grows with the number of late edits.

## At full size

The first run with slots (600 peers, seed 1) left a clip's first copy at 65 and 136 s. Its logs showed why.

- Authors on 20 Mbit/s delivered 1.4 to 2.2 MB/s of distinct parts. At those rates, sending the clip with the least remaining bytes first gives 29 and 116 s, and at 85% of the link 20 and 73 s.
  So the median is a matter of order, and the 90% one of the uplink's efficiency.
- Each clip has hosts of its own, which took up to 85% of the first copies. So all clips left together.
- Single parts took 25 to 125 s, because hosts had a lower priority on the uplink, and slow keepers had full downlinks. A part whose first upload was canceled counted as sent, and waited behind all other clips.
- One household lost half of its downlink to canceled chunks. Edits paused its footage, so every source looked slow and was replaced. A source that was silent for 0.3 s also gave up its slot, so 29 sent at once.

## Wrong guesses

- **One move for each part, and a slot for every silent source.** That ended the cancels above, but in `cooperative` three relayed sources at 60 kB/s then held a keeper's slots, and its last part stayed on one for 43 s.
  Seed 2 went from 80 to 124 s. A lagging source now counts a quarter unless the downlink is full, and a lone reply may move again, which gave 80 s. Seed 1 had the same stragglers at 93 s,
  so a lagging reply also moves while the downlink has room. With both, it took 64 s.
- A slot that was granted at one priority and filled at a lower one looked free, so eight clients were admitted at once.

## The order of an author's clips

The next full-size run had a clip's first copy at 45 and 108 s. I replayed each author's saves at the rate of distinct parts that its log showed, always sending the clip with the least remaining bytes.

| Seconds: half, 90% | Clips | Actual | That order | And at 85% of the link |
| --- | --- | --- | --- | --- |
| Authors on 20 Mbit/s | 67 | 48, 94 | 40, 98 | 37, 93 |
| Authors on 100 Mbit/s | 70 | 42, 113 | 16, 105 | 12, 50 |
| All | 137 | 44, 104 | 25, 101 | 19, 75 |

So slow authors were near their limit. The four fast ones had 8 to 11 replies open, of up to five clips, since a chunk is a third of their slot. They sent 7.5 to 8.7 MB/s of distinct parts, on machines that were short of CPU time.
The authors save as much as their links carry, so no order meets both goals below 85% of the link. Ageing that lowers the 90% to 84 s raises the median to 38 s.

A request for a later clip now gets no slot while earlier clips fill two, and a slot is 250 ms of the uplink instead of 500. The runs below have one author on 100 Mbit/s, 18 clips and 12 receivers on emulated links, once each.
Other work disturbed the machine, so each row is compared with the ideal order at its own rate.

| Variant | Distinct MB/s | Median: actual; ideal | Delay by a clip's last parts, 90% | Repeated MB/s |
| --- | --- | --- | --- | --- |
| Before | 11.0 | 14.8 s; 7.7 s | 7.3 s | 0.30 |
| Slots by clip | 10.7 | 18.7 s; 7.6 s | 10.2 s | 0.27 |
| And a second recipient after 2 s instead of 10 | 9.0 | 14.0 s; 6.5 s | 3.6 s | 0.53 |
| And slots of 250 ms (chosen) | 9.2 | 8.2 s; 7.2 s | 0.9 s | 0.10 |
| And replies of later clips ranked up to 0.5 s later on the uplink (dropped) | 9.2 | 9.7 s; 11.0 s | 1.4 s | 0.07 |

The second and third rows also had the dropped change, and the first two a slower keeper. The last three ran at the same time, beside other meshes on the same cores. A later pair, in which the machine's host took 30% of the CPU time, showed no difference between the first and the chosen variant.

- **Wrong guess: the order alone would do.** Clips waited for single parts that had gone to receivers with full downlinks, which got a slot whenever the fast receiver had fewer than six requests open.
- **Failed: ranking such a part low on the uplink.** It then waited 10 to 15 s behind the others, and so did its clip.
- Collisions in the first round trip cost an empty reply each and no time, so they stay.

## Moves

Behind slow downlinks at full size, and in `cooperative`, about a quarter of the requests were canceled after 3 to 5 s, and the next source was as slow. Yet a keeper's last parts stayed on slow paths for 30 to 100 s.
A part could move only once while another source was sending, and a few silent relays could raise all timeouts 16-fold. A slow reply now moves only to a holder that has no more urgent work, and then as often as that gains time.
Keeping the partial chunks of canceled replies was not built, since few remain.

## Replaced versions and documents

- A laptop that returned got 21 replaced versions of one project only after the footage of another, 115 s later. Ranking all short old versions before footage would make a new keeper fetch a whole history first, so each project has a budget of 32 MiB.
- With documents among 60 peers, followers and hosts pulled a document from its slow author while that was pushing it, and pushes that need 1.1 s took up to 7 s. The author now withholds it for twice its upload time.
  It says so in an offer, since silence would start a search for holders.

## Documents at full size

One run of 600 peers with a document of 1 to 3 MB every 2 s, for 90 s and before the changes above, gave a p99 of 13 s beyond the upload, and 6.0 s for 34 reads. Its debug logs show four causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| A replaced version | 22 of 702 samples are one version that was replaced 0.66 s later, and so was pulled as bulk data in 3 to 21 s. The report counts it in full. | None. As an edit it would delay the version that replaced it. |
| A downlink full of edits | Nearly all of the 30 pushes that took over 4.5 s had 0.5 to 1.3 MB/s of small edits beside them, and usually a second document. Most of those links of 2.5 MB/s carried 1.7 to 2.5, and footage was at most a third of it. | None here. Two documents of 2.3 MB need 3.3 s beside 1 MB/s of edits, so the goal of 2 s beyond the upload is about that link's limit. |
| Moves | A third of the reads restarted at another source after 0.5 to 1 s, some twice. Seven pulls behind full downlinks restarted after 4.3 s. | No move behind a full downlink, and none before the reply has taken twice what the other source needs. |
| A second copy | The two slowest reads were in a household whose keeper was receiving the same document. | The read waits up to 5 s for that keeper. In simulated time 3.0 MB enter the household instead of 7.5. |

The test for a lone source had counted only this device's requests, not pushes or the household's other devices, and the estimate for the other source had ignored this device's downlink.
The new rule replaces that test. The simulated crew's footage takes 1.30 to 1.62 times its limit with it, and took 1.40 to 1.63 (six runs each).

A second run with these two changes, among many others, had a p99 of 3.2 s for reads, and of 14 s for documents.

**Wrong guess: hosts' copies compete with footage on slow downlinks.** In 29 such households they were 0 to 8 MB of about 150, with one exception of 24, so a household's devices still do not coordinate priorities.

## Moves among equally slow sources

Three runs of `cooperative` shared eight cores whose host withheld up to half of the time, so every path was slow. None converged within 200 s. In seed 1, a chunk took 17 s, and 250 requests were canceled for every 140 that were answered.
Four in five cancels were moves. Each idle source looked faster than the sending one, since only its announced rate was known, and that held for the source that had just lost the request too.
The same fault failed `TestLastPartsLeaveSeveralSlowSources` in about one run of ten: its parts circled among the slow sources, and never reached the fast one.

| Estimate for a source without a measured rate | That test | Cancels for 16 MiB from eight sources at 40 kB/s; five simulated runs |
| --- | --- | --- |
| Its announced rate | Fails 3 of 26 | 26-44 |
| At most the mean rate of this device's recent replies, the moved ones included | Fails 2 of 6 | Not run |
| At most that of the completed ones, and a moved reply measures its own source (chosen) | Passes 100 of 100 | 4-6 |

## A household with three keepers

It forwarded 1.37 copies (T33). Each of its devices has its own neighbors, so three times as many keepers ask that uplink. Slots for each household would not help, since it is full either way.

| Who offers a part that came over the LAN | Simulated crew: footage over its limit, six runs | `lan-inbound --scale 0.5`: copies out |
| --- | --- | --- |
| Every device | 1.30-1.62 | 2.28, 1.76; 1.30, 1.75 |
| Only the device that fetched it, unless the household is far faster than the author | **1.89-2.47** | 1.78, 0.94 |
| The same, but every device to a far faster watcher (chosen) | 1.33-1.55 | 1.31, 1.16 |

The second row probably failed because a fast keeper watches one device of each household, and then waited for a part that only the other had offered.
The real runs went side by side in pairs, with equal times. The machine's host withheld about 40% of the CPU time, and they took 76 to 122 s where the link needs 27, so they show a direction at most.

## The package's size

It has about 6,500 lines without the push tree, where the aim was 5,700 with it. The tool for duplicates finds no repeated logic in it. I switched off the three smallest rules that slots by clip might have made needless:

| Without | Lines | A small clip behind two large ones, over its own upload time; four simulated runs |
| --- | --- | --- |
| Nothing | | 1.58-1.96 |
| The slot that waits for a first hop's next request | 10 | 2.45-2.81 |
| A fast first hop's second request | 8 | 2.14-2.81 |
| The lead of a fast client | 3 | 1.88-2.14 |

So they stay. The other mechanisms have a measured gain here or in [the scheduler's entry](transfer-scheduler.md), and many answer faults that only real links show. About 680 lines encode and verify deltas and bodies, and moving them would simplify nothing.

## What is next

- `cooperative`, T14 and T15 need runs on an idle machine with these changes. At a load average of 850 and 38% stolen CPU time, T14 did not converge within 90 s with them, without them, or with release 0.2.0.
- The two limits on searches in `retry.go`, for many authors and for late edits, could become one. Both were tested only in simulated time, which has no processor limit.
- A read still fetches a clip beside a keeper on its LAN.
