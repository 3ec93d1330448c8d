# `previous=true` served an unrelated file

- **Found by** a model tester of recorded requests.
- **Symptom:** An incomplete conflict copy was answered with another member's later clip.
- **Cause:** Every file of the name was searched.
- **Fix:** Only versions that the entry has replaced in its own permanodes count.
- **Test:** `TestPreviousVersionIsNotAnotherFile`.
- **Cost:** The read fails while a claim between the two versions is missing.
