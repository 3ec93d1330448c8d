# Private projects, readers and guests

## Problem

The handshake was the only check, so every member could read and delete everything. Access has to fail closed among devices that learn of a change
at different times, without a clock in the fold, and must cost open projects nothing.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Which of two settings wins? | (a) The later timestamp, as for `copies`. (b) A register with several values, in which each setting lists those that it supersedes. | (b). With (a), a grant from a laptop that has slept, or whose clock is ahead, undoes a removal. |
| What does a setting list? | (a) The heads, followed recursively. (b) Every earlier setting that its author knows. | (b). With (a), a thief's claim can list a removal that the next honest administrator has never seen, and superseding the thief would supersede that too. |
| What is left of a void setting? | (a) Nothing. (b) It limits, but neither grants nor supersedes. | (b). It needs no classification into grants and demotions, which depends on what came before. |
| How does `member remove` end access? | (a) It writes a setting for each project. (b) A grant counts only if it lists every removal of its member. | (b), which also covers a project that the remover has not heard of. |
| How do devices know that they have the same settings? | (a) Acknowledgements in the catalog. (b) Digests in the handshake. (c) Digests as a message on each link. | (c). (a) survives a restore that has forgotten the setting. (b) needs (c) for changes anyway. A device without an announcement counts as having no settings, so open projects wait for nothing and send nothing. |
| How does a demoted writer know that it has unsent claims? | (a) It records which claims were acknowledged. (b) It declines a neighbor that asks for one of its member's claims. | (b), which needs no state. A neighbor that is merely behind costs one ring position for ten minutes. Only a device that is left without any channel reports unsent work. |
| Does a device without access stay subscribed? | (a) If its member ever had access. (b) If it has claims of the project. | (b). With (a), a `keep --all` device that joins after a project became private would catch up for ever. |

A call runs on a stream of its own, and can overtake the announcement on a new link. So its handler waits up to 2 s for equal digests.

## The model

`TestAccessFailsClosedInEveryShortHistory` runs the real catalog through all 17,434 accepted histories of up to four steps by two administrators: grants,
demotions, removals, privacy, syncs, a removed and reinvited member, and a recovery. Its rules are stated by causal order, which the catalog does not know. It found no violation.
Expiry is one comparison outside the digest, and has a test of its own.

`TestChangingGrantsLeakAndLoseNothingUnderFaults` runs seven whole peers in one process through 80 random grants, saves, pauses, restarts and wipes. Seeds 1 to 112 passed on the first version, and 200 to 299 after pushes, forwarded answers and host groups had been added.
`households --private` at 40 peers had no violation. It is no slower than the open workload: on `4bb53cda`, 60 peers ran each for 40 s, side by side on 16 cores each.
They ended 15 s later, before their footage had arrived, so all six report P5, P1 and `refusal`. The runner cannot set up private projects on several machines.

| Seed | Open: p50; p99; CPU time, in seconds | Private |
| --- | --- | --- |
| 1 | 0.08; 0.58; 134 | 0.08; 0.50; 136 |
| 2 | 0.09; 0.58; 148 | 0.07; 0.52; 133 |
| 3 | 0.11; 1.06; 168 | 0.08; 0.55; 149 |

An earlier pair with 48 peers on eight starved cores converged without a violation. Its medians were 0.58 s open and 0.75 s private, with a quarter of the packets late.

A later review found what both miss. A device without its catalog subscribed with the ordinary operation, which made a private project count as created open, for good.
Such a device now says that it does not know, and the claim that makes an open project private records that it was open.

Such a device still saved into the open scope. It now saves into the project's own scope until it knows that the project is open, and reads both.
If the project was open after all, that device loses deduplication between its new files and other projects.

## What remains weak

- A project that was ever open makes every full member a valid author for good, those admitted later included. Only the sender's rule keeps their claims out.
- A search for content tells a former subscriber the hashes that are sought. Limiting that to versions from before its exclusion needs the claim's place in the access history, which no claim records.
- A preview of a revocation does not list the grants that `--since` would void.
