# A read of evicted content searched too slowly among many keepers

- **Found by** calculation, in [holder-search](../holder-search.md). It was then shown in simulated time.
- **Symptom.** Among 64 keepers, reads of 24 files with one holder each had not finished after 60 s.
- **Cause.** Each keeper slows its search by the number of running keepers, on the assumption that all seek the same trees.
- **Fix.** A read whose tree no neighbor watches searches at the full rate.
- **Test.** `TestReaderThatSeeksAloneAmongManyKeepersFindsAllHolders`.
- **Cost.** While such a read waits, the device links to every subscriber within 30 s. A pin or `fetch` keeps the lower rate.
