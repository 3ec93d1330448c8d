# A failed eviction on a read-only drive hid its copies

- **Found by** a model tester of the operator's tools.
- **Symptom:** The drive was "giving up its copy" until a restart.
- **Cause:** After any failed record the intent stays, because a replay may apply the record.
- **Fix:** An eviction or drop on a read-only store is refused before it sets an intent.
- **Cost:** None.
- **Test:** `TestReadOnlyDeviceCountsAsACopyAfterARefusedEviction`.
