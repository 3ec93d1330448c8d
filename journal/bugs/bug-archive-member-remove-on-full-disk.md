# `member remove` passed its check on a full disk

- **Found by** a model tester of the archive.
- **Symptom:** It revoked the running device with a file's only copy.
- **Cause:** The check counted the files of this device's claims, and the device had refused the newest.
- **Fix:** The check first syncs with the neighbors and the member's running devices, and fails while claims are refused.
- **On the way:** The first fix still passed on an offline device; see bug-operator-offline-member-remove-skips-check.md.
- **Test:** `TestDeviceThatCannotStoreClaimsDoesNotCountCopies`.
- **Cost:** One exchange for each project.
