# Bug: operator-restore-refused-for-reused-sequence

**Found by.** A model tester of the operator's tools.

**Symptom.** After a backup was unpacked over the directory, each start failed with "the same sequence number".

**Cause.** The sequence of a removed pack was reused, and two packs with one id were refused.

**Fix.** The manifest stores the highest sequence. A restore can bring an old manifest back, so a clash is also resolved, by renaming one pack to a distant generation.

**Tests.** `TestPackMayReturnAfterSeveralStarts`.

**Cost.** None.
