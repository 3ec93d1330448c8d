# A kill after `evict` on a full disk gave a false loss of claims

- **Found by:** a model tester of the changes to the store.
- **Symptom:** The project was `catching_up`, and offline reads failed.
- **Cause:** A regression: joining small records into one hole replaced the record by which the flushed index recognizes its pack.
- **Fix:** A joined record is no sign of divergence, nor of an older pack. The first attempt missed that second check, and its test passed without any fix, because the last record of a pack is never joined.
- **Test:** `TestJoinedRecordsAreNoDivergenceFromAnEarlierIndex`.
