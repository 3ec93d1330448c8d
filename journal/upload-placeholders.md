# Placeholders for cards that are not declared yet

## Problem

A test from the user docs alone, with four real peers and Chromium, found no wrong verdict for a declared upload. It found three ways
in which the page said "Safe to erase the original" about a card that the peer had never heard of:

- A second card `A001` was chosen and its collision dialog canceled. The first card's green verdict, also named `A001`, stayed.
- `offload` refused a second card at the same mount point. The page showed the first card's verdict under that mount point.
- `offload` was killed while it waited, and the card gained a clip. The page verified the record without the command's last check.

The opposite also happened. A second offload of a card with one more clip replaces the chain file, so the first record was `changed`
for good, and the page contradicted the command.

## Options

| Option | Result |
| --- | --- |
| Hide the panel when a new selection starts | Done too, but the details, a second tab and a reload still show the old verdict. |
| Declare all files before the checks | Creates directories for a refused card, and a card that cannot be scanned has no file list. |
| Delete the earlier record when a run starts | Loses the warning of a first card that is not safe yet. |
| A record without files from the start of an attempt | Chosen. It writes no claim, and the peer still decides alone. |

A finished offload deletes its placeholder. Its declaration deletes the earlier records whose files it all has. Matching by source was
rejected, because two cards share a mount point. The cost is one **Dismiss** after a card was offered to the wrong directory.

`put --copies` keeps its own condition. It shares the copy counter with the verdict, but must count the saved version after another
device has replaced it, which the verdict calls `changed`. It never says "safe to erase".

## Tests

| Fault | Test | Before the change |
| --- | --- | --- |
| Canceled second card | `web.TestCanceledSecondCardDoesNotGetTheVerdictOfTheFirst` | Fails |
| Refused second card | `offload.TestRefusedCardDoesNotGetTheVerdictOfTheCardBeforeIt` | Fails |
| Running or interrupted offload | `offload.TestPeerVerdictIsUnsafeUntilTheOffloadSucceeds` | Fails |
| Outdated records of one card | `offload.TestRepeatedOffloadSupersedesOnlyTheRecordsOfItsOwnFiles` | Fails |
| A device shown as out of reach for 20 s after its return | `web.TestWaitForASilentDeviceDoesNotDelayTheNextVerdict` | Fails |

One upload of a sparse file of 9,000,000,128 bytes through the page took 60 s on a loaded 32-core machine, and read back equal.
