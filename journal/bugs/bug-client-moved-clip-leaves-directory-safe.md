# A directory stayed safe after clips of an unfinished upload were moved into it

- **Found by** a model tester of clients.
- **Symptom:** Its verdict did not list that upload.
- **Cause:** Uploads were matched to a directory by their declared locations.
- **Fix:** The verdict walks the path and matches each file by permanode and content. A file that no record saved makes it unsafe. Records follow their directories to other projects.
- **Test:** `TestUnfinishedUploadFollowsItsFileIntoADirectory`, `TestPathIsSafeOnlyIfUploadsSavedEachOfItsFiles`, `TestUnfinishedUploadFollowsItsDirectoryThroughOtherProjects`, `TestNoSequenceOfInterruptionsAndMovesMakesAPathWithAPartialCardSafe`.
- **Cost:** Each verdict of a path walks it, twice if it is safe. A directory with a file from elsewhere is no longer safe, though its uploads are.
