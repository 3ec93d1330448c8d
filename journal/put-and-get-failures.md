# Continuing past a failed entry in put and get

## Problem

One unreadable entry made `put` of a tree save nothing, and one unavailable clip or one name that exFAT refuses stopped `get`.
A tar stream has no way to withdraw a member, and a bundle must never be saved or written with a member missing.

## Options

| Option | Result |
| --- | --- |
| Skip on the client, before a member's header | Not built. It misses a large file that changes or fails in the middle, and the peer cannot tell that a bundle lacks a member. |
| Abort and start again without the entry | Not built. Each failure rereads the tree. |
| One request for each bundle | Not built. The client cannot know every directory that the peer treats as a bundle. |
| An error record in the stream | Chosen. It works in both directions, and the receiver, which knows the bundles, discards them. |

A large file that fails is padded with zeros and followed by its error record. The reader withholds the file's last bytes until it has seen
the next header. The first version recognized that error by its type, which the API's body wrapper flattens; the reader now keeps a flag.

`get` compares bytes to recognize a finished file, because size and mtime would keep a wrong file silently.

## Ctrl-C on a pipe

The producer's end of file races with the delivery of SIGINT. A sleep alone is only as good as the scheduler, so `put` waits 10 ms, then
sends itself SIGWINCH and waits for that, which is delivered after a pending SIGINT. With a real SIGINT to the process group on a loaded
machine, 60c0230 replaced the file in 25 of 200 tries, and this version in 0 of 400. The price is 10 ms for each `put` of a stream.
Windows has no such barrier and waits 250 ms; that was not tried.

## Timings

Milliseconds for three alternating runs on a shared, loaded machine, so only the repeated `get` differs by more than the noise.

| | Before | After |
| --- | --- | --- |
| `put`, 20,000 files of 2 kB | 602, 410, 760 | 359, 595, 649 |
| `get` of them | 1439, 1219, 2744 | 1110, 1323, 1913 |
| The same `get` again | 954, 879, 2852 | 448, 470, 509 |
| `put`, 2 GiB | 2855, 1145, 2681 | 1109, 1363, 1745 |
| `get`, 2 GiB | 825, 901, 1823 | 760, 1457, 940 |

## Tests

| Fault | Test | Seen to fail on 60c0230 |
| --- | --- | --- |
| M1, keys are published | `TestPutAndOffloadSkipPeerDirectories`; `TestDirectoryUploadSkipsAPeerDirectory` | Yes; not run |
| G1, Ctrl-C on a pipe | `TestCtrlCThatAlsoKillsTheProducerSavesNothing` | Yes |
| G4, `put` saves nothing | `TestPutSavesTheRestOfATreeButNoPartialBundle` | Yes |
| G4, an entry vanishes or fails midway | `TestEntriesThatVanishOrChangeAreReportedAndTheRestArrives`, `TestImportDiscardsAFileThatFailsWhileItIsSent` | They use new interfaces |
| G4 and G5, unavailable and previous versions | `TestGetWritesTheAvailableFilesAndNamesTheOthers` | Yes, at its G4 step |
| G6, existing destinations | `TestGetKeepsFinishedFilesAndPermissions`, `TestGetDoesNotWriteThroughAFetchedSymlink` | Yes |
| G6, temporaries | `TestTemporariesOfAKilledProcessAreRemoved` | It uses new interfaces |
| O3, exFAT, and a full disk | `TestGetToExFATWritesWhatItCanHold` | Yes |
