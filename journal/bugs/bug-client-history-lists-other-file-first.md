# `history` listed another file's version first

- **Found by** a model tester of clients.
- **Symptom:** A deleted file's version appeared as the current one.
- **Cause:** The listed version was selected by claim alone.
- **Fix:** It is selected by claim and value.
- **Test:** `TestHistoryIDsOfOneClaimReadTheirOwnBytes`.
