# Resolutions, restores and reverts follow ancestry

## Problem

Restore and revert chose "the newest other value" by timestamp, and only a removal within one permanode repeated its survivor.
So opposite resolutions of two adds removed both versions (K9), an undelete dropped conflict copies (K13), and reverting a thief and an
accomplice left the thief's bytes under the administrator's name (M4). Other changes lost without a report (K6, K10, K11, M5).

## Choices

**One function for past states.** `listSurvivors` returns the selected operations that no selected one supersedes. Selecting by write
time gives a restore, and selecting what is not reverted gives a revert. The fold stores up to four named claims in the head, and longer lists in
a row. Reading them from the claims would have decoded up to 1 MiB for each file.

**Reverts are recorded.** The second of two reverts must know the first, or it restores the first thief's bytes. A record holds a device, a range
of write times and an XOR of the covered claims. A mismatch of the XOR shows late claims with one index scan, and only then does `conflicts`
compute a revert without writing it. Reverting late claims automatically was rejected: every peer would write the same claims.
Extending a record to all times once its device is revoked was rejected too. A laptop that was reverted once and retired a year
later would have had that year's edits counted as reverted.

**An unchanged put writes `moved_content`.** A new version would fill the history and conflict with every concurrent edit. The register that
already lets a move survive a delete does neither.

**A move to another project leaves `moved_to`.** Deleting the copied tags in the source would also have exposed later ones, but would lose them
in a restore and miss an untag. The value has a hash of each copied tag, and the node an XOR of its current ones, so the fold indexes only the
entries that really changed. Changes do not follow automatically, because a peer may lack the other project or the bytes.

**An undelete of a directory does not fetch.** It replaces nothing readable, and a follower may have no room for it. Every other restore,
and `conflicts --keep`, fetches first (K12).

## Wrong guesses

`TestRevertOfRandomHistories` reverts two devices twice, first with 70% of their claims. It found two of my errors.

- I let a repeat replace everything behind what it discarded. A revert that superseded a thief's second edit then also killed, through the
  first edit that arrived later, a version that it had never seen (3 of 60 seeds failed). A repeat now descends only from what it repeats, and a
  revert's tombstone counts as reverted itself.
- I skipped a version if a later operation had equal bytes, to avoid a conflict copy after a member's own restore. With wrong clocks that lost
  tags and files (13 of 1,500 seeds failed). The rule is gone and those seeds pass; the price is that conflict copy.

## Tests

Each of these failed on the released version.

| Fault | Test |
| --- | --- |
| K6 | `TestUnchangedPutOfTreeSurvivesDeleteAndYieldsToEdit` |
| K9 | `TestEveryPairOfOppositeResolutionsKeepsBothVersions`, `TestOppositeResolutionsOfFileAndDirectoryKeepTheFile` |
| K10 | `TestLosingAttributeValueIsReportedUntilResolved`, `TestLosingAttributeValueIsShownByConflictsStatAndHistory`, `TestLosingMoveIsReportedUntilResolved` |
| K11 | `TestChangesDuringMoveToAnotherProjectAreReportedAndFollowIt` |
| K12 | `TestRestoreFetchesItsVersionOrChangesNothing`, `TestKeepOfUnavailableCopyChangesNothing` |
| K13, K14 | `TestUndeleteBringsBackConflictCopies`, `TestUndeleteNamesAClashWithAListedEntry`, `TestHistorySelectsEachOfTwoFilesThatOneClaimWrote` |
| K15 | `TestEmptySuffixRangeIsUnsatisfiable`, `TestMoveBelowTheDepthLimitIsRefusedOrReported`, `TestFindMatchesLiteralPatternsAndIgnoresAccents`, `TestFindWithoutSubscriptionsFails` |
| M4, M5 | `TestRevertOfAccomplicesGivesTheOriginal`, `TestRevertRepeatsEveryVersionWithItsRank`, `TestLateChangesOfARevertedDeviceAreReported`, `TestFindAndRevertNameTheProjectsThatTheyCannotCover` |
| M8 | `TestTimesSelectByTheAuthorsClock` |
| M11 | The four tests in `wiretest/costly_claims_test.go` (two by a timeout of 40 s) |
| G8 | `TestTagAddRefusesPathsAndFindMatchesAProject` |
| W3, W4 | `TestRestoreInHistoryOfConflictCopyReplacesTheCopy`, and those in `api/outcome_test.go` |

## Cost

`BenchmarkDeleteAndRestore` deletes and restores a directory of 20,000 files. In three alternating runs on a loaded machine it took
1.00, 0.90 and 1.06 s in the released version, and takes 1.22, 1.34 and 1.36 s now. With 200 files it went from 7 to 9 ms to 11 ms.
