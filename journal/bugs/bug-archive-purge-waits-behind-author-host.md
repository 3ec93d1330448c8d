# A purge never finished behind its author's host

- **Found by** a model tester of the archive.
- **Symptom:** 13 to 22 of 24 laptops stayed `waiting`.
- **Cause:** Their one neighbor was the author, and nothing dialed another.
- **Fix:** A failed check links to up to 8 other subscribers.
- **Test:** `TestPurgeFinishesOnAMemberWhoseOnlyNeighborIsItsAuthor`.
