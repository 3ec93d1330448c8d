# Bug: store-range-read-aborts-while-receiving

**Found by.** A model tester of the store.

**Symptom.** At 1.5 Mbit/s a range read failed after 30 s although its clip arrived at full speed.

**Cause.** The read-ahead was fetched in random order, and only stored chunks of the awaited part counted as progress.

**Fix.** The subtrees of ranges are ordered by offset. The idle timeout, also that for nodes, counts any content from a source that the download has asked or waits for.

**Tests.** `TestRangeTimesOutOnlyIfNothingArrives`, `TestReadAheadArrivesInFileOrder`.

**Cost.** At one source, ranges precede reads of whole files except in every eighth turn.
