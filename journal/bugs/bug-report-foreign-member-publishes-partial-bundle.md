# A failed exchange published half of a library as `recovered-*`

- **Found by** a model tester that tried public reports against other tools.
- **Symptom.** No crash was needed.
- **Cause.** The staged half of an exchange by moves was taken for a user's change.
- **Fix.** The exchange is rolled back, as in bug-report-failed-exchange-deletes-ignored-members.md.
- **Test.** `TestErrorAtEachStepOfAnExchangeLeavesOneWholeBundle`.
