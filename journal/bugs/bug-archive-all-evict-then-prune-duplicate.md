# Every keeper evicted a file that had a duplicate

- **Found by** a model tester of the archive.
- **Symptom:** One `put` saved two equal files. All three keepers evicted one, and a prune of the other destroyed it.
- **Cause:** A query named a claim and a tree, and a device answered with the firmest hold of any file that had both.
- **Fix:** A query names the permanode too. Without one, as for `put --copies`, the weakest unerased hold counts.
- **On the way:** The seeded test finds a loss on the unfixed code in only 1 of 40 seeds, so it does not replace the direct one.
- **Test:** `TestEvictedFileIsNotConfirmedThroughAnEqualFileOfItsClaim`, `TestRandomFreesKeepEveryUnpurgedVersion`.
- **Cost:** 32 more bytes for each version in a query.
