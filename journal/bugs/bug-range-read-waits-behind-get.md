# A range read of a short file waited for a directory's `get`

- **Found by** a model tester of the network's fixes.
- **Symptom.** Up to 50 s for a file of 0.4 to 1.3 MB at 16 Mbit/s.
- **Cause.** Such a range fetches the whole tree, which had a random position among the reads of whole files.
- **Fix.** Every partial range is ordered by its offset, ahead of those.
- **Test.** `TestRangeOfAShortFileOvertakesReadsOfWholeFiles`.
- **Cost.** None measured.
