# Slow verdicts made the page call its peer unresponsive

- **Found by** a model tester of the web page.
- **Symptom:** With seven uploads and a stopped keeper, the header said "Not answering".
- **Cause:** The verdict requests held all six connections of the browser, so the status poll timed out in its queue.
- **Fix:** Uploads and the requests that wait for other devices share five connections. The verdicts of the panel use at most two of them, and verifications one.
- **Test:** `TestSlowVerdictsLeaveAConnectionForOtherRequests`, in Chromium.
- **Cost:** A tab verifies one upload at a time.
