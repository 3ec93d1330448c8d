# Activity added an earlier transfer to the next

- **Found by** a model tester of the web page.
- **Symptom:** "70 MB of 100 MB" appeared for 0 B of 30 MB.
- **Cause:** The stored total lasted an hour if its transfer ended while Activity was closed.
- **Fix:** It outlasts a gap of 10 s only if one of its listed files is still missing.
- **Test:** `TestProgressOmitsATransferThatEndedUnobserved`, in Chromium.
- **Cost:** After a longer absence the total of a running transfer may restart at what is left.
