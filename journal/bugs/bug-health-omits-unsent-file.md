# `health` said `healthy` without the unsent file of the device that asked

- **Found by** a model tester that read the code.
- **Symptom:** A laptop that had just reconnected was told that its project was healthy, although its new file had no other copy.
- **Cause:** The host only compared claim counts, and had more claims than the laptop.
- **Fix:** The device that answers first fetches the asker's claims if the fingerprints differ.
- **Cost:** One more call, and an exchange. It waits up to 5 s, and then compares the counts as before, because an asker that is catching up never counts as synced.
- **Test:** `TestHealthCountsTheUnsentFileOfADeviceWithFewerClaims`.
