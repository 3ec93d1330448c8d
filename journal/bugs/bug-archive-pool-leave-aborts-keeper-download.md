# `pool leave` stopped a keeper's own download

- **Found by** a model tester of the archive.
- **Symptom:** The file stayed `arriving`.
- **Cause:** The end of a reservation aborted a shared download.
- **Fix:** It is aborted only if the device does not fetch the tree for itself.
- **Test:** `TestEndOfAReservationLeavesTheDownloadOfAKeeperRunning`.
