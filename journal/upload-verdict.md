# One verdict on erasing an original

## Problem

The page decided "Safe to erase" from two inputs: a verified count of the files that a directory listed, and the paths in its own
upload queue. Neither says what the card holds. With five of six requests held at a proxy, a second tab of the released version
showed the green verdict (W1). A rename during the upload left two directories, `A001` and `card`, because the queue named files by
path (W2). The verdict also stayed green after the peer stopped, because the page kept its last data. `offload` had a third
implementation of the same decision.

## Options

- *Keep the queue in `localStorage`.* It would cover reloads and second tabs of one browser, but not a rename, another browser or the
  CLI. Not built.
- *Store the declaration as a claim.* Every device could then give the verdict. But a card of 100,000 frames would add several megabytes
  of grow-only claims to every subscriber, for a question that only the person holding the card asks. Not built. The cost of this
  choice is that other devices never say "safe"; they count and verify copies, and say why they cannot tell more.
- *A local record, with files bound to directory permanodes.* Chosen.

## Decisions

- Every directory of the upload is bound, not only the destination. A dropped card is a child of the destination, and that child is
  what members rename.
- The path is resolved at the commit, under the namespace's lock, and the commit starts again if the directory moved before the lock
  was granted. Resolving it at the start of the request would split a card whose clip takes ten minutes.
- "Continue upload" sends every file again. Skipping files by name, size and mtime would be faster, but two cards from a camera with
  an unset clock and fixed frame sizes can agree in all three, and the second would then be called safe without being read.
- The record is written after the claim, so a crash between the two makes the verdict stricter. Its lines have checksums.
- A verification is kept in memory for an hour, with the devices that confirmed each file. The first draft compared only counts. That
  lets an unverified third device stand in for a verifier that has stopped.
- A file that lost a conflict counts as changed, although its bytes are listed under a derived name. The usual resolution would
  move it into the history.
- The page removes a safe verdict when the request that should confirm it has taken 2 s, when the tab is hidden, and when the peer
  has not answered for 4 s.

## Checks

`TestNoSequenceOfUploadsRenamesAndStopsGivesAFalseSafeVerdict` runs 8 seeds of at least 120 steps on two peers, with cards that have
equal names and sizes. For each safe verdict it reads every file of the card from both peers. With one condition removed from the
verdict it failed each time: without the check for unsaved files in 8 seeds, without the need for a verification in 8, without the live
count in 4, and without the comparison of the listed content by a panic.

`BenchmarkUpload` (declaration, transfer and verified verdict of tiny files, one peer, one run on a loaded 32-core machine) took 13 ms
for 10 files, 0.47 s for 5,000 and 4.8 s for 50,000.

| Fault | Test in `internal/web` | On 60c0230 |
| --- | --- | --- |
| W1, safe after a rename or in a second tab; W2, a split card | `TestPartlyUploadedCardIsUnsafeInEveryTabAndFollowsItsRename` | Fails: it offers to verify 1 file. A variant showed the green verdict and the split. |
| W1, after a reload | `TestCanceledUploadStaysUnsafeAfterAReloadUntilItIsContinued` | Fails earlier, on wording |
| W1, a stopped peer | `TestSafeVerdictEndsWhenItsOwnPeerStops` | Fails: it stays green |
| W1, a later check fails or hangs | `TestSafeVerdictEndsWithAChangeAFailedCheckOrAFrozenOrStoppedPeer` | Fails earlier, on wording |
| W2, a second card | `TestSecondCardWithTheNamesOfAQueuedOneIsKeptApart` | Fails: no prompt |
| W2, "Try again" | `TestRetryAsksBeforeItReplacesAFileThatArrivedMeanwhile` | Fails: it replaces the file |
