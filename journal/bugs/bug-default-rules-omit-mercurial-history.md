# Default ignore rules omitted history of a Mercurial repository

- **Found by** a model tester of the clients, as a lead.
- **Symptom.** Other devices got `.hg` without the revlogs of a tracked directory such as `cut.tmp`.
- **Cause.** `.hg/store/data` repeats the names of tracked directories, and rules were suspended only in `.git`.
- **Fix.** They are suspended in `.hg/store` too.
- **Cost.** None.
- **Test.** `TestDefaultRulesOmitNoHistoryOfAMercurialRepository`.
