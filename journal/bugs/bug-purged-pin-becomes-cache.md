# A purged pin became cache during the delay

- **Found by** a model tester that read the code.
- **Symptom:** A follower could free a pinned or fetched file with one confirmation as soon as its purge arrived, so a cancel did not bring it back offline.
- **Cause:** Those holds applied only to listed versions.
- **Fix:** `reasonPinHidden` holds a stored version that a cancel would make current. It fetches nothing, so a new pin does not wait for purged files.
- **Test:** `TestPinnedAndFetchedFilesStayHeldDuringTheDelayOfAPurge`.
