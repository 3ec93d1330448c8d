# A range read timed out while it waited for a download slot

- **Found by** a model that read the fix of review-get-times-out-behind-other-get.
- **Symptom.** Behind the `get` of a directory of over 128 files, `FetchRange`, which serves the mount and the page's videos, failed after its idle timeout, although a connected keeper had the file.
- **Cause.** That fix covered whole files. `withIdleTimeout` counted only the activity of the range's own downloads, which have none before they get a slot.
- **Fix.** It takes the same samples, so content that arrives while a download is queued counts. After a stall it counts only while a connected device holds the tree.
- **Cost.** A read of an unavailable range starts its timeout only once it has a slot, and can end up to one timeout later.
- **Test.** `TestRangeThatWaitsForASlotIsNotIdleWhileOtherContentArrives`.
