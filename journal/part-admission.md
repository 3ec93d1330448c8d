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

## What is next

- `cooperative` has little margin. Its author with 5 Mbit/s also relays, and 30 keepers return at once.
- A household with three keepers forwards 1.37 copies, since each has three slots. Slots should belong to the household.
- Receivers do not coordinate priorities within a household, so a host's copies share the downlink equally with a keeper's footage.
- A canceled reply loses the part of its chunk that has arrived.
- The search budget was tested only in simulated time, which has no processor limit.
- The package has about 6,200 lines without the push tree, where the aim was 5,700 with it.
