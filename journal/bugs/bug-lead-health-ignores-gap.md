# A device with a gap counted copies

- **Found by** a model developer, by reading.
- **Symptom:** `health` and the check of `member remove` could omit the files of lost claims and report no risk.
- **Cause:** `checkClaims` did not look at the gap.
- **Fix:** such a device does not count. Another one answers, or the project is `unknown`.
- **Test:** `TestDeviceWithAGapDoesNotCountCopies`.
- **Cost:** a project whose reachable subscribers all have a gap is `unknown` until one of the gaps closes.
