# One owner for what a device holds

## Problem

Release 60c0230 had no package that knew why a device holds a version. Ten packages tested the subscription mode, four tested
eviction marks, and there were two collectors. Three properties of that design lost data or reported copies wrongly:

- An eviction mark was a standing permission to free. A second `evict` or a `reclaim` freed a copy that had been read back,
  although it had become the last one (K2). Damage to the mark that ended an eviction brought the permission back (K4).
- A mark named a content root, so it applied to every file with equal bytes, later ones included (K5).
- "Verified" read through the page cache (K3), `put --copies` counted whatever the path listed (K1), and a full copy was
  judged by the number of claims (K7).

## Decisions

**No record permits a free.** A record only says whether a version is fetched and counted. The permission is a temporary set
of the versions that other devices have just verified, and the collector takes that set as its argument. The sweep of
`reclaim` marks from all claims, evicted or not. A crash between the record and the removal leaves a cached copy, which needs
a new confirmation. This also removed the rule that no space is freed while any project catches up: each removed blob was
just confirmed elsewhere, so absent claims do not matter.

**A version is a root, a claim and a permanode.** Options:

| Key | Result |
| --- | --- |
| Root | K5 |
| Permanode and root | A restore of an evicted version would stay evicted. |
| Claim, permanode and root | A rename, which repeats the content in a new claim, would fetch the file again. |
| The same, and moves share the eviction of their file | Chosen. It costs a second row for each evicted version. |

The rows of the content sets keep their format. Putting the full version in them would have made the migration read the tree
nodes in the bulk packs. Instead a freed version's root row is replaced by a row of an incomplete version.

**Evicted versions keep a row.** They are in a second table of incomplete versions. A copy that is read back therefore gets a
root row like any other, and ending an eviction moves rows between two tables. 60c0230 scanned all claims for that.

**Caching is opt-in in the records.** A followed project's versions are cached only after a record says so, and that record
follows a scan that records everything stored as required. A keeper that becomes a follower, a follower upgraded from format 1
and a device that lost the record all keep their data. Between a change of mode and its record, copies count and do not confirm.
The former keeper's copies are released only when space is short. Releasing them at once would have made other devices hash
terabytes after a command that succeeds immediately.

**Records that hold more are written twice.** A sequence number would have detected the loss of any record but the last.

**The cache searches the claims.** An index of cached versions by read time would have needed maintenance on every change of a
pin, a rename or a mode. A search reads the claims of the projects that may have a cache, and keeps the 65,536 oldest versions.
Each pass frees at least 2% of the store, and a pass that frees nothing is followed by a pause of ten times its duration.

**Pins have their own fetcher.** Filtering the keeper's scan of missing trees would have cost a path lookup for each file of the
project after each directory move. A watch walks the pinned paths once and then examines new claims.

**A partial download needs one confirmation only if it does not fit, or in a drop.** With one in all cases, every keeper that is
still fetching a new file could evict it, and the file would stay at one copy.

## Wrong guesses

- `reclaim` first freed a follower's whole cache. The fault checker reported a file that a follower had read as lost, and
  scripts could rely on the same. It now needs `--cache` or a full disk.
- `fetch` of 400,000 evicted files peaked at 1,046 MB against 568 MB, with a Go heap of 36 MB. The walk's open iterators kept
  every memtable that the downloads filled. The commands now list one page at a time, which gave 836 MB.
- A drop unsubscribed before it confirmed the last writes, and subscribed again on a refusal. It now confirms until no local
  write is left, and unsubscribes under the commit lock.
- Members of a bundle that a follower read were blobs without a claim. The follower now fetches the nodes of the bundle's tree.

## Cost

400,000 small files, two peers on one 32-core machine under other load, one run each. The figures are CPU seconds of both peers,
and the peak resident memory of the evicting one after that command.

| Command | 60c0230 | Now |
| --- | --- | --- |
| `put` | 49 s | 45 s |
| Sync to the second peer | 17 s | 17 s |
| `copies --verify` | 18 s | 22 s, from the disk |
| `evict` of one file | 0.01 s | 0.02 s |
| `evict` of all | 58 s, 395 MB | 82 s, 435 MB |
| `fetch` of all | 174 s, 568 MB | 173 s, 836 MB |
| `project drop` | 34 s | 49 s |

Evicting and dropping write rows for each version where 60c0230 wrote one for each root. Most of the added memory is
fragmentation in the C allocator, which Pebble uses in a build with cgo: with `MALLOC_ARENA_MAX=2` the same run peaks at 416 MB.

## Tests

Each of these failed on 60c0230. The first two are in `internal/copies`, the others in `internal/retention`.

| Fault | Test |
| --- | --- |
| K1, the wrong version is counted | `TestPutCountsTheVersionsThatItSaved` |
| K2, the last copy is freed | `TestSecondEvictionKeepsACacheThatIsTheLastCopy`, `TestReclaimKeepsACacheThatIsTheLastCopy` |
| K3, verification reads memory | `TestVerificationReadsTheMedium` |
| K4, a damaged record frees a file | `TestDamageToTheRecordOfAFetchKeepsTheFile` |
| K5, equal bytes are evicted | `TestEvictionDoesNotApplyToAnotherFileWithEqualBytes` |
| K7, a diverged keeper counts | `TestKeeperWithOtherClaimsIsNoFullCopy` |
| K8, misleading warnings | `TestFetchedFileOfAFollowerCountsAsACopy`, `TestFilesWithEnoughCopiesEachNeedNoFullCopy`, `TestProjectWithoutAKeeperIsReported`, `TestDeviceWithoutClaimsReportsNoCopies` |
| K20, a lost old version blocks `synced` | `TestReplacedVersionThatNoDeviceHasHoldsNothingBack` |
| K22, a full disk cannot be freed | `TestEvictionWorksWithNoFreeByte`, `TestPartialDownloadThatDoesNotFitIsFreedWithOneOtherCopy`, `TestCacheFreesTheLeastRecentlyReadFiles` |

The counterexamples of the exhaustive model of freeing are in `confirmation_test.go`: an eviction without an intent, a free from
the cache without one, a pin that confirms, and a keeper whose copies lapse when it follows. They use new interfaces, so they were
not run on 60c0230.
