# A prune of a long history took quadratic time on its author

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** A follower that had saved one file 6,000 times needed 38 s to erase them, and blocked `fetch` for 7.5 s. It was a regression.
- **Cause:** `listHeirs` read the file's whole history for each erased version.
- **Fix:** `heirFinder` reads it once for each list of 1,024 versions.
- **Test:** `TestInheritanceOfHoldsReadsTheHistoryOfAFileOnce`.
