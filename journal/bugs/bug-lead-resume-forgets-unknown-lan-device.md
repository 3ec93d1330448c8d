# A device that was discovered during a pause was never dialed

- **Found by:** a model tester of other testers' leads.
- **Symptom:** Two devices that lacked each other's admission stayed `offline` after `resume`.
- **Cause:** A discovered non-member was dialed once.
- **Fix:** It is dialed with a backoff of up to 30 s until it links, becomes a member or the network changes.
- **Test:** `TestUnknownDeviceThatWasDiscoveredDuringAPauseIsDialedAfterIt`.
