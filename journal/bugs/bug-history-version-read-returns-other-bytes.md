# A read by version returned other bytes

- **Found by** a model tester of recorded requests.
- **Symptom:** An id from `history` read the other of two files that one claim had written.
- **Cause:** `history` and `OpenFile` each chose their own file for a shared claim.
- **Fix:** Reads of files and bundles, `diff` and `restore` resolve ids in `requireRevision`. `history` prints version ids for an ambiguous claim.
- **Test:** `TestHistoryIDsOfOneClaimReadTheirOwnBytes`.
