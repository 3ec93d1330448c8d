# An incoming file hid a restored backup

- Found by: a model tester of folders.
- Symptom: In a large folder, the deletes of a restore were published.
- Cause: The mtime of the directory was read at the end of the scan, after an install had renewed it.
- Fix: The sign is taken at the listing, and the folder adds no name from then until the hold is saved.
- Test: `TestIncomingFileDuringTheFirstScanDoesNotHideARestoredBackup`.
