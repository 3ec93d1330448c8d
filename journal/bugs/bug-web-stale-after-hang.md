# The page stayed stale after a hang of its peer

- **Found by** a model tester of the web page.
- **Symptom:** After a stop of 60 s, a new file took 202 s to appear under a green header.
- **Cause:** A region took the hang for work, and paused for four times as long.
- **Fix:** A load during which the status poll failed, or the visibility of the tab changed, is followed by no extra pause.
- **Test:** `TestListingIsCurrentAfterAHangOfThePeer`, in Chromium.
- **Cost:** None.
