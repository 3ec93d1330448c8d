# Truthful actions, sorted listings and transfer progress on the page

## Problem

The page sent paths, and printed a fixed message after any 200 (W3, W4). It listed in the index's bytewise order, with cursors that a
reload lost, and showed 20 missing files in the order of their hashes (W5, W7).

## Actions

Each request now has the permanode and the claim that the page showed, and each message is a function of the response. That does not
stop a double click, whose second click names a row that the member really sees. One capturing listener drops every click whose
`detail` exceeds 1, and every repeated Enter. Before, one button had such a check, and the others were the fault. Controls also got
keys, so that the focus no longer passes to the same button of the next row.

## Sorting

- *In the browser.* It needs the whole directory for every refresh. Not built.
- *A second index in natural order.* It would cost every write, and would not cover sizes and times. Not built.
- *In the peer, for each request.* Chosen. The page repeats the request only when the project has changed, or after 10 s.

Opening a directory of 50,000 files (`BenchmarkOpenLargeDirectory`, alternating runs on a machine with a load of about 50 on 32 cores)
took 274, 231 and 163 ms before, and 736, 583 and 363 ms now. That is the price of the total and the order.

`collate.Numeric` looked like the whole answer, but the tests of a directory that starts with `clip-00000.mov` failed with it. Numbers
are now rewritten as their length and their significant digits before collation.

## Progress

The peer reports what is missing, and for the first files the bytes that are stored, which survive a restart. It cannot know where "this
transfer" began, so the browser keeps the sum of all increases of the missing bytes. A browser that first looks halfway through starts
its bar at zero, with the right remainder. The first attempt ranked downloads by whether they had received anything. All had, because
tree nodes are fetched ahead, so they are now ranked by bytes.

Rate limits do not apply on loopback, so the first tests of progress saw finished transfers. They now meter the sender's disk reads.

## Tests

| Fault | Test in `internal/web` | On 60c0230 |
| --- | --- | --- |
| W3, double click | `TestDoubleClickActsOnlyOnItsFirstTarget` | Fails: a second request |
| W3, restore in a conflict copy | `TestRestoreInAConflictCopyLeavesNoDuplicate` | Fails: two files |
| W4, "Created" | `TestExistingProjectIsNeitherCreatedNorKept` | Fails |
| W4, "Deleted" | `TestCommandsOnAVersionThatWasReplacedLeaveTheNewOne` | Fails earlier, on the missing preview |
| W4, "Keep both"; W6, differences | `TestConflictShowsItsDifferencesAndKeepsBothUnderTheSuggestedName` | Fails on the differences |
| W4, a revoked device | `TestRevokedDeviceIsNotToldThatItsChangesAreSentLater` | Fails |
| W4, a frozen peer | `TestFrozenPeerDoesNotLookLive` | Fails |
| W5, a follower's fetch | `TestFetchOfAFollowerIsShownAsATransfer` | Fails: "Nothing is waiting" |
| W5, a restart | `TestProgressSurvivesARestart` | Fails: 0 bytes |
| W5, the advice | `TestAdviceNamesAKeeperThatIsFullOrHasEvictedTheFile` | Fails: it advises waiting |
| W6, moving and old versions | `TestFileIsMovedIntoANewDirectoryOfAnotherProject`, `TestEarlierVersionIsDownloadedAndRestored` | Not run; the controls do not exist |
| W6, one copy or none | `TestProjectsWithOneCopyOrNoneDoNotLookHealthy` | Fails: "Up to date" |
| W7, transfers | `TestManyClipsHaveOneProgressAndAListThatKeepsItsScrollPosition` | Fails on the total |
| W7, large directories | `TestLargeDirectoryIsSortedAndKeepsItsPosition` | Fails: a reload shows the first page |
| W8, search | `TestSearchMatchesTagsAndIgnoresAccents` | Fails |
| W8, a missing codec | `TestImageIsShownAndVideoSeeksAndPlays` | Fails |
| W8, the extension and raw errors | `TestEntriesAreCreatedRenamedDeletedAndRestored` | Fails earlier, on wording |
| W8, actions that can only fail | `TestConflictOffersOnlyResolutionsThatWork` | Not run |
