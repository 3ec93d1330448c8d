# Intermittent test failures

A test that had passed in every local run failed once in CI. To find the others, the test binaries were repeated in random order
on virtual machines with 8 cores, as root with `CI=true`, and with all programs of `.ci/run` installed.

## First sweep

Four machines ran 6, 12 and 24 packages at once, and 5 with `-race`, for 20 minutes. Load averages were 50 to 400. That gave 2,167
runs, about 40 of each package. "Failures" counts the failed runs among those 40, unless a later sweep found the cause.

### Causes in the product

| Test | Failures | Cause | Fix |
| --- | --- | --- | --- |
| Two tests of `copies` | 6 | A new keeper's claims arrive at once, but its address record moves one hop a second. The count omitted it with "no address is known". | A call waits up to 4 s for an unknown address. |
| Six tests of `folder`, `mount`, `offload` and `web` | 6 | A child between fork and exec kept the port probe listening, so the real listener got "address already in use". | `platform.ProbePort` shuts the probe down before closing it. |
| `TestAttachedRunExplainsOutages` | 5 | The kernel accepted the runner's probes for a killed process, so the outage was dated too late. | Only an HTTP response proves that the peer lives. |
| `TestDroppedFilesAndDirectoriesAreUploadedAndDownloaded` | 2 | The element under the pointer changed just before the drop. The page did not cancel that `dragenter`, and Chromium discarded the files. | The page cancels it. The test now forces the change. |
| `TestPromisesHoldUnderFaults`, `features` | 1 | A revocation was listed before a background task closed the link, and a file passed meanwhile. | Membership is checked for each batch of frames. |
| `TestLaptopWakesOnAnotherNetwork` | 1 | A claim was visible before its missing tree was counted, so a keeper reported no incomplete trees. | The count rises before the commit. |
| `TestKilledSenderIsReplacedWithoutFetchingAnyChunkTwice` | 1 | Exactly one part, 1,024 blobs, arrived twice. A `select` chose at random between a reply and the closed link. This was found by reading, and no test forces it. | A call ends only after the link's last message. |
| `TestConcurrentPutsCreateOneParentAndCommitTogether` | 1 | Each put that found the parent absent locked the parent, so they committed in sequence and the test's barrier hung. | Only the first locks it. The test now makes all puts overlap. |
| `TestRevokedDeviceGetsNoCircuit` | 1 | The dialer got a reset instead of the reason. The listener reset a refused connection after 1 s, which is the presumed cause. | It waits for the handshake timeout. |
| `TestPromisesHoldUnderFaults`, `faults-uneven`, with `-race` | 1, later | The NAT lab read a namespace's descriptor while closing it. | `SyscallConn` replaces `Fd`. |

### Causes in the tests

| Test | Failures | Cause | Replacement |
| --- | --- | --- | --- |
| `TestMassDeleteWaitsForConfirmation` | 3 | It expected all of a second delete of 100 files to be held. After a pause of 200 ms, the part below the threshold is correctly published. | The first delete is exactly the threshold, 175 of 351 files, and the next 25 must be held. |
| `TestSilentSourceIsReplacedAndThenDisconnected` | 3 | It wrote to a store directly, which notifies no watcher, so the write had to finish within the 100 ms hedge delay. | The small file is stored before the push. |
| `TestSilentLinkCloses` | 1 | Its 50 ms sweeps took a scheduling delay during the setup for silence. | The sweeps start at the cut. |
| `TestLinkClosesOnceNeitherSideNeedsIt`, with `-race` | 1 | Two goroutines ran sweeps in an order that only a socket guaranteed. | A mutex. |
| `TestEditsOnAClonedDeviceSurvive` | 1, later | The cleanups closed the clone's index before its folder, which panicked. | The folder stops first. |
| `TestPeersEndWithUpAndKeepTheirDirectories` | 1, later | It started peers again once the killed ones had closed their listeners, but one still held its directory's lock. | It also waits for the locks. |

### Not changed

- `TestFFmpegWritesALongClip` failed 6 times, all with 24 packages on 8 cores. The test then took 150 to 220 s for an encoding of
  5 s, and found 3 to 8 versions. A folder is meant to publish an open file that has not changed for 5 s.
- With `-race`, `TestLargeDropConfirmsEveryVersionBeforeEvicting` once exceeded 10 minutes. An audit was still running in Pebble's
  iterators, whose invariant checks that build turns on.

## Later sweeps

| Build | Conditions | Runs | For each package | Failed |
| --- | --- | --- | --- | --- |
| Shortly before 43bed9b | 7 packages on 8 cores, or 2 on 2 cores | 1,063 | 13 to 28 | 3: the lost drop, the directory's lock, and `features` |
| The same | `-race`, also for the peers' binary; 27 packages | 84 | 3 to 4 | 6 |
| fbfa42f with the lock's fix, and 4ac927d | 6 packages on 8 cores, or 4 with `GOMAXPROCS=32` | 1,784 | 31 to 34 | 0 |
| a949d9c | `-race` for the test binaries | 125 | 2 to 3 | 0 |

`cmd/pmesh-release` and `internal/layering` need a plain checkout, so they ran only once, and passed.

Of the six failures with `-race`, two were the NAT lab's descriptor. Three exceeded the limit of 16 MiB in
`TestMemoryOfASmallDeviceDoesNotFollowOtherProjects`; without the detector, five runs measured 1 to 3 MB. In one,
`TestLargeDropConfirmsEveryVersionBeforeEvicting` still lacked 1,091 of 17,000 files after its minute, presumably from slowness.

In `features`, saved bytes ended in no folder. The test had removed the history, and 637 repetitions of the seed passed, 226 of them on
the same build. [Directory moves](directory-moves.md) has a probable cause. `go test -artifacts` now keeps the histories.

## Wrong guesses

- The lost drop looked like 120 slow, sequential round trips to the browser's process. With concurrent calls the test took the same
  8 s under load (48 runs each) and failed again in the next sweep, so that change was dropped.
- The hanging puts looked like a race of the test's sleep. A version without the sleep hung at once, which exposed the locks.
- The first regression test for the lost refusal passed without the fix, because yamux keeps a stream's data if its FIN precedes the
  reset. It now also requires an open connection.

## Repeats after the correctness round

All of these passed, with a load average of about 200 on 32 cores. That names no cause for the earlier failures, except in the first row.

| Test | Runs |
| --- | --- |
| `TestFFmpegWritesALongClip`. Its failures preceded c5639eb, since which a new file is not read while a program writes it. | 10, and 3 with ffmpeg stopped twice for 8 s |
| `TestRequestIsNotRepeatedThroughTheSameRelay`, `TestBundleIsNotReplacedWhileAProgramUsesOrChangesIt` | 200 each |
| `TestEditWhoseClaimWasWipedIsPublishedAgain`, `TestClonedDeviceCountsOnce` | 100 each |
| `TestFullPoolGivesEachFileOneCopyFirstAndRecoversWhenHostsJoin` | 50 |

The two failures with `-race` were not repeated.

## Second sweep

A second full run failed on one rare test. This sweep ran on 22 shared cores with load averages of 100 to 700, so it got few runs: the
whole suite needs about 2,400 s of processor time. Runs used random order and a `GOMAXPROCS` of 2, 8 or 32. Short tests were repeated
within a run, up to 200 times.

Between two builds, `go test -overlay` added a hook to `sync.Mutex.Lock` and `sync.RWMutex`. It put one in 32 callers in this module to
sleep for 0.2 to 26 ms, and then spared that call site for 150 times as long. Any failure under it is possible in a normal run, since the
kernel can pause a thread anywhere.

### Causes in the product

| Test | Failures | Cause | Fix |
| --- | --- | --- | --- |
| `TestDescriptorsOfNewAndMovedEntriesAreReleased` | 23 of 1,600 | The overflow flag was set while the old source closed, so a restart was followed by a second full scan. | A new source clears the flag. 0 of 1,600. |
| `TestFetchOfAFollowerIsShownAsATransfer` | 1 | A change of the route aborted the request of "Fetch now" before the peer had recorded it, and the click was lost. | The page first sends `POST /v1/fetch?background=true`, which it never aborts. The test clicks both controls in one task. |
| `TestEndedPurgeIsNotOfferedForACancel` | 1 | If a poll met a restarting device, the page listed the purge as pending for 5 minutes. | It asks again at doubling intervals. The test forces such a poll. |

### Causes in the tests

| Test | Failures | Cause | Replacement |
| --- | --- | --- | --- |
| `TestExportReportsDamageInsideTheStream` | 17 of 300 | The push of a save reads its content in the background, and found the damage first. The export then rightly failed before its first byte, but said that the content was "still arriving". | The API's tests damage a stopped peer, and this one checks both outcomes. The error now says that the file waits for another device. |
| `TestPinOfMoreFilesThanTheQueueHolds` | 3 | The project's count of incomplete versions falls a moment after the files are complete. | It checks every file right after `wait`, and then waits for the count. |
| `TestProgressSurvivesARestart` | 2 | A paused device finds a file unavailable after 3.5 s, and the file then has no bar. | It reads the project's bar. |
| `TestReplacedVersionThatNoDeviceHasHoldsNothingBack` | 1 | Presumably a keeper stored content that it had received, once its disk had space. | The keepers are stopped first. |
| `TestLockFilesAreNotSynced` | 1 | Its lock file took a real lock, which the other device shows by a generated file until a moment after its end. | The lock file names no existing file. |
| Two tests of `pool` | 3 | A command is refused once the catalog has been catching up for 2 s. | `peertest` waits for each new peer's catalog. |
| `TestCtrlCThatAlsoKillsTheProducerSavesNothing` | 1 | A test binary that a script starts in the background ignores SIGINT, and its children inherited that. | It installs a handler then. |

The other users of `FlipStoredBit` were read. They damage a stopped peer, wait until another peer has the file, or expect the same
result whoever finds the damage.

### Not changed

These failed once each at a load of 400 to 700.

- `TestOnlyTheGroupOfALargePoolServesAProject` counted 109 copies instead of 90, in a run of 245 s. The cause was not confirmed.
- Timeouts of the product: 15 s for ffmpeg in `TestGridShowsClipsAndSequencesWithTheirProperties`, 4 s for a silent host in
  `TestEvictDropAndReclaimSpareThePoolsCopies`, and the wait for a new project in `TestReaderWithoutUnsentWorkKeepsReceiving`.
- `TestReadsOfUnavailableFilesEndWhileOtherContentArrives` exceeded its minute.

### What did not work

- Delays at one lock in 4. On a busy machine each sleep also costs a wait for a processor, and packages exceeded 15 minutes.
- Sharing the seeds of the folder simulation among goroutines. Each history seeds the process's `crypto/rand`, so it needs processes.

## Third sweep

The machine was again shared, at load averages of 400 to 1,000, and its host took 30 to 65% of the processor time. A first run with 24
packages at once got 2.4 cores, and 15 packages exceeded 10 minutes: Linux gives each session one share (`sched_autogroup_enabled`),
however many threads it has. Later runs used `go test -p 5 -exec "setsid -w"`.

Peers have many timeouts of 0.2 to 4 s, so a test that is correct at any order of events can still fail from a delay alone. CI therefore
runs 4 packages at once instead of 32, and compiles the release's other architectures before the tests, not beside them.

| Test | Failures | Cause | Change |
| --- | --- | --- | --- |
| `TestDemo` | 2 | The demo made a new host join the pool before that had the catalog. | The demo waits for it. |
| `TestPeersThatNeverReturn` | 1 | It had 5 s to damage a configuration between a kill and a restart. | A wrapper of the binary fails the restart. |
| `TestTwoHostsReplayOneSchedule` | 3 | It gave the runners a minute for their setup. Each start of a process took up to 30 s. | It waits until a runner fails, which bounds its own setup. |
| `TestStalledConnectionsAreBoundedAndBlockNoMember` | 1 | 2,500 connections shared one deadline of 10 s. | Each has its own. |
| `TestNewKeeperSeeksNoVersionThatOthersHaveDeletedButAHolderWaits` | 1 | Presumably a device got purged bytes from a pushed body, which stays on offer for 5 s while the test's purge delay is 1 s. Neither 240 repetitions nor 12 with a forced late push reproduced it. | All devices stop before the delay is shortened. |
| `TestOnlyTheGroupOfALargePoolServesAProject` | 1, in the second sweep | Presumably hosts placed files with different views of the group. The test had checked only the writer's. | It waits for each host's view. |
| `TestUploadIntoADeletedDirectoryFailsAndCanBeDismissed` | 1 | Presumably it dismissed the placeholder, which the list still showed in place of the upload. | It waits for the upload's row. |
| `TestForwardedAnswersAreLabelled` | 0 | It needed one of 10 catch-ups to last longer than 50 ms. | It stalls the catch-up, and then checks the answers while that finishes. |

Not changed: nine tests exceeded a timeout once each, in runs that were 10 to 30 times slower than usual. In such a run,
`TestManyClipsHaveOneProgressAndAListThatKeepsItsScrollPosition` lost its scroll position, presumably because a poll exceeded its 4 s and
the page replaced the list by a notice.

No run of the whole suite passed in this sweep. Of five, one was aborted, three lost packages to a trimmed build cache, and the last took
37 minutes and had five failures, four of them timeouts. The adapters for NFS and cgofuse passed in all four of their runs.
