# A purge reported `deleted` and kept orphan chunks

- **Found by** a model tester that reviewed the fixes.
- **Symptom:** A keeper lacked an unrelated file whose author was off. The chunks of an aborted put outlasted the purge of their file, and `reclaim` freed nothing.
- **Cause:** Any unconfirmed held version with an absent node blocked the sweep, even one that the store never had. The purge ignored the blocked sweep.
- **Fix:** An index row states that the store has lost no content since it was empty or last swept. While it exists, only pooled trees can block a sweep.
- **On the way:** A row for each lost version was rejected, because an index rebuild would lose it and permit the sweep. Losing this row blocks the sweep.
- **Tests:** `TestPurgeErasesOrphansWhileAFileThatWasNeverStoredIsUnavailable`.
- **Still open:** From damage, an index rebuild or an upgrade until the next finished sweep, an unavailable file blocks the sweep, and a purge reports `deleted` without it. [A later fix](bug-purge-keeps-chunks-below-damaged-node.md) narrowed that.
- **Failed attempt:** Such a purge was kept `waiting`. In `features` seed 1, three purges on one peer were then still `waiting` after 90 s, presumably behind a version that was lost for good. That part was undone.
