# A prune erased the copies of bytes that had moved to a file without copies

- **Found by** a model tester of the operator's tools, and a model developer.
- **Symptom:** The keepers erased a file that was moved between the folders of two projects, while only a laptop had the destination. A concurrent delete of a moved file had that effect too, and so had a second save of a converted bundle, which every conversion by a folder makes.
- **Cause:** Folders write no `moved_to`. Any one successor with copies released a version. A destination that was no longer listed needed no copies.
- **Fix:** `spareSources` checks each selected version: all of its deletes, and the listed files of other projects with its tree. A destination needs copies until it is purged or pruned itself.
- **Cost:** A prune reads the claims of the other subscribed projects once more, and spares the old versions that equal a short file there.
- **Limit:** It searched only the subscribed projects; see [a later fix](bug-prune-ignores-unsubscribed-destination.md).
- **Tests:** `TestPruneSparesAVersionWhoseBytesAreAFileWithoutCopiesInAnotherProject`, `TestPruneSparesTheSourceOfATransferDespiteAConcurrentDelete`, `TestPruneSparesConvertedFilesWhoseBundleWasSavedAgainWithoutCopies`.
