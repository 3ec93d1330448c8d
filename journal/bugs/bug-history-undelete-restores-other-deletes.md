# An undelete brought back files of later commands

- **Found by** a model tester of recorded requests.
- **Symptom:** A deliberately deleted file returned with its directory.
- **Cause:** Every later tombstone of the author counted, a rule meant for format 1.
- **Fix:** That rule applies only to claims of format 1.
- **Test:** `TestUndeleteOmitsLaterDeletesOfTheSameDevice`.
