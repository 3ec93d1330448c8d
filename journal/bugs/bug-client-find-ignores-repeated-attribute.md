# `find` ignored all but the last `--attr` of one key

- **Found by** a model tester of clients.
- **Symptom:** It listed an entry that the first flag excluded.
- **Cause:** The parameters were collected in a map.
- **Fix:** A repeated key is refused.
- **Test:** `TestRepeatedAttributeOfASearchIsRefused`.
- **Cost:** None.
