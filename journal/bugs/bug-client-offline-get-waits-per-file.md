# `get` on an offline follower waited 30 s for every 128 files

- **Found by** a model tester of clients.
- **Symptom:** A directory of 2,000 frames would have taken 8 minutes to fail.
- **Cause:** Each file had its own timeout.
- **Fix:** All files of a request share one idle timeout. Halfway through it, all remaining files are requested, so unavailable ones do not hide those that another device has.
- **Test:** `TestReadsOfUnavailableFilesEndWhileOtherContentArrives`.
- **Cost:** None.
