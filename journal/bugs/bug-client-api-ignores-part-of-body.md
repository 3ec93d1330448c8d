# The API answered 200 but ignored a part of the body

- **Found by** a model tester of clients.
- **Symptom:** It dropped the second of two concatenated archives, and the first of two equal JSON keys.
- **Cause:** `archive/tar` stops at the first end marker, and `encoding/json` keeps the last value.
- **Fix:** Data after the marker and repeated keys are refused.
- **Test:** `TestStreamMustEndWithItsMarkerAndZeros`, `TestRepeatedKeysAreRefused`.
- **Cost:** Each JSON request is scanned twice.
