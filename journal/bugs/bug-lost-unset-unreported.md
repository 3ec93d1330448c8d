# An unset that lost was not reported

- **Found by** an earlier model developer, who documented it as a limit.
- **Symptom:** A concurrent set kept the attribute, and `conflicts` was empty.
- **Cause:** Only tags were examined for lost removals.
- **Fix:** Attributes are too, as `lost_unset`.
- **Test:** `TestUnsetThatLosesIsReported`.
