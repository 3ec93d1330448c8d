# Space and Devices showed old figures

- **Found by** a model tester of the web page.
- **Symptom:** Space lagged for 60 s, and Devices said "Just now" long after the peer had stopped.
- **Cause:** Space loaded once a minute, and neither view had a text for a peer that does not answer.
- **Fix:** Both hide their figures then. Space loads every 3 s, or after four times its last load.
- **Test:** `TestSpaceAndDevicesAreCurrentOrHidden`, in Chromium.
- **Cost:** While Space is open, `du` runs for up to a fifth of the time.
