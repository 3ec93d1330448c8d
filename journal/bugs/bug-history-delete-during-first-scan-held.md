# A delete during the first scan was held as a restore

- Found by: a model tester of recorded requests.
- Symptom: The folder was blocked, with all offline changes.
- Cause: The guard used the mtime from before the directory was listed.
- Fix: The directory is examined after its listing.
- Test: `TestDeleteDuringTheFirstScanIsPublished`.
