# Bug: store-rebuild-reopens-accepted-gap

**Found by.** A model that read the code of the store.

**Symptom.** After `pmesh project accept`, a rebuild of the whole index reports the same lost claim again.

**Cause.** The damaged record stays in its pack, and no persistent record says that its loss was accepted.

**Fix.** None was attempted; the bug is open. A fix needs a persistent list of accepted losses.

**Tests.** `TestAcceptedLossStaysAcceptedAfterAnIndexRebuild`, which is expected to fail.
