# A purge omitted what an earlier one hid

- **Found by** a model tester of the operator's tools.
- **Symptom:** A cancel of the first brought a file back below the second.
- **Cause:** The selection skipped hidden versions.
- **Fix:** It names them too.
- **Test:** `TestPurgeCoversTheVersionsOfAnEarlierPurge`.
- **Cost:** Repeating a pending purge writes a second one.
