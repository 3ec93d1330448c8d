# A stale delete removed another file with equal bytes

- **Found by** a model tester of recorded requests.
- **Symptom:** The last copy of a clip left the project.
- **Cause:** `resolveBase` took any equal bytes of lower rank at the path for part of the base.
- **Fix:** Only files that share the base's claim belong to it. A stale delete also spares another device's later repeat.
- **On the way:** Sparing this device's own repeats too made sequential deletes of both sides of a conflict leave one.
- **Test:** `TestStaleBaseSparesAnotherFileWithEqualBytes`, `TestStaleDeleteSparesALaterResolution`.
