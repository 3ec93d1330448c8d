# The page missed purges that were pending elsewhere

- **Found by** a model tester of the web page.
- **Symptom:** A device without a subscription, or that had erased its copy, showed no purge and could not cancel it.
- **Cause:** The page used the status, which has only the purges that this device has yet to erase.
- **Fix:** It also loads `/v1/purges`.
- **Test:** `TestDeviceWithoutASubscriptionShowsAndCancelsAPendingPurge`, in Chromium.
- **Cost:** A visible tab asks the subscribers of purged projects after a change of the catalog, and every five minutes.
