# The store's load script with all its faults

**Problem.** A model tester's script runs four peers on loop devices, with kills, power cuts, pauses, full disks, I/O errors, a removed or damaged index,
and bit rot on one peer. With all faults it passes about half of its seeds. A seed does not fix the timing, so each kind of failure was reproduced anew, in runs that kept the peers' logs.

| Failure | Cause | Evidence |
| --- | --- | --- |
| A panic after a damaged index | [The product](bugs/bug-damaged-index-manifest-panics.md), fixed | |
| "An index rebuild changed" the incomplete count | The script. The rebuild finds bit rot that no read has met, and the paused peer cannot repair it. | In 4 of 4 runs, the newly incomplete versions lacked only blobs whose flipped bytes were still in a pack. After the repair, a second rebuild changed nothing. |
| No convergence, `NOT repaired` and lost versions | The script. It evicts at random with `min_copies = 1`, and then damages a last copy. | In 6 of 7 runs, all other peers answered 404 for each absent blob just after its flip. In the seventh, one of them was reopening, and its packs lacked the versions. |
| One old version unrepaired, on the damaged peer only | Either a last copy too, or [the product](bugs/bug-repair-ignores-chunks-of-other-files.md), fixed | A Go test shows that bug. No run with logs had it. |
| "Damage without bit rot" | The script. `verify` counts blobs whose sectors the injected I/O errors made unreadable. | In 2 of 2 runs, the 13 and 41 blobs were dropped during that fault. Every version was readable at the end. |
| Exit code 2, in earlier runs | Once the script polled a peer that was reopening. Once a rebuild took 30 s on the overloaded machine. | |
| Two `evict` requests to the peer with bit rot got no response in 60 s | **Unknown** | Seed 41020, without logs. All final checks passed. It occurred in 1 of the 73 runs below. |

**A copy** has the same workload, faults and limits, and differs in its verdict. Just after each flip it records which other peers have the blob and the whole version.
It excuses a failure only with the evidence above, and repeats the checks of the paused peer after latent damage. Its weak point is the second between a flip and that record.
One run against a build that confirms copies without hashing them passed, because that defect cost no version in it. So the copy has not been seen to catch a wrong loss.

An earlier variant damaged only blobs that another peer had, and saved damaged versions again. A model reviewer judged it less strict, and it is not used.

| Script | Build | Seeds | Passed |
| --- | --- | --- | --- |
| Original, all faults | Before the fix of the repair | 41001 to 41020 | 10 of 20. 4 had only the changed count, 5 no convergence, and 1 the unanswered `evict`. These runs kept no logs. |
| Copy under development, all faults | The same | 43001 to 43012 | 11 of 12. The other damaged a last copy, and the copy misread the order of two log lines, which was corrected. |
| Original, without bit rot | The same | 42001 | 1 of 1 |
| Copy, all faults | d61daeb | 44001 to 44020 | 20 of 20. 14 needed no excuse, 2 had latent damage and 4 a damaged last copy. |
| Original, without bit rot | d61daeb | 45001 to 45020 | 18 of 20. Both others were "damage without bit rot". None lost a version. The copy's excuse for that has never been exercised. |
| Original, without bit rot, 45 s, a third on XFS with chunks of 512 KiB | With scopes, added disks and fillers | 7101 to 7120 | 19 of 20. In 7115, two keepers lacked 5 and 13 versions in the end, and those that `verify` named first were of one bundle. An index rebuild did not help. The other two keepers were `synced`, possibly by evictions. Every acknowledged file was readable. That run kept no logs, and ten repetitions passed. [A bug with these symptoms](bugs/bug-bundle-body-repeats-a-node.md) has been fixed. |
