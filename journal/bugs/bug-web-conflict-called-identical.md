# Two different texts in conflict were called identical

- **Found by** a model tester of the web page.
- **Symptom:** Two files of one upload were renamed to one name, and Conflicts said "The two versions are identical".
- **Cause:** A claim selected the version, and both files had the same one.
- **Fix:** The page selects by version id, and the peer refuses an ambiguous claim; see [that fix](bug-client-base-matches-another-file.md).
- **Test:** `TestConflictOfTwoFilesOfOneClaimShowsTheirDifferences`, in Chromium.
- **Cost:** None.
